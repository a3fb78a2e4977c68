<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>io.fenceq</groupId><artifactId>fenceq-parent</artifactId><version>0.5.1</version></parent>
  <artifactId>fenceq-simulation</artifactId>
  <description>Deterministic simulation of the brokers and the SDK under faults.</description>

  <dependencies>
    <dependency><groupId>io.fenceq</groupId><artifactId>fenceq-core</artifactId></dependency>
    <dependency><groupId>io.fenceq</groupId><artifactId>fenceq-client</artifactId></dependency>
    <dependency><groupId>io.fenceq</groupId><artifactId>fenceq-verification</artifactId><scope>test</scope></dependency>
    <dependency><groupId>io.fenceq</groupId><artifactId>fenceq-store-testkit</artifactId></dependency>
  </dependencies>
</project>
