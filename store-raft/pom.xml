<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>io.fenceq</groupId><artifactId>fenceq-parent</artifactId><version>0.1.0</version></parent>
  <artifactId>fenceq-store-raft</artifactId>
  <description>The built-in store: Raft groups over RocksDB.</description>

  <dependencies>
    <dependency><groupId>io.fenceq</groupId><artifactId>fenceq-store-api</artifactId></dependency>
    <dependency><groupId>io.fenceq</groupId><artifactId>fenceq-store-testkit</artifactId></dependency>
    <dependency><groupId>io.fenceq</groupId><artifactId>fenceq-transport</artifactId></dependency>
    <dependency><groupId>org.rocksdb</groupId><artifactId>rocksdbjni</artifactId></dependency>
    <dependency><groupId>org.slf4j</groupId><artifactId>slf4j-api</artifactId></dependency>
  </dependencies>
</project>
