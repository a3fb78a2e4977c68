<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>io.fenceq</groupId><artifactId>fenceq-parent</artifactId><version>0.5.1</version></parent>
  <artifactId>fenceq-client</artifactId>
  <description>The Java SDK: producer and worker.</description>

  <dependencies>
    <dependency><groupId>io.fenceq</groupId><artifactId>fenceq-protocol</artifactId></dependency>
    <!-- It has its own copy of Netty, so the version that an application manages, as Spring Boot does, has no effect. -->
    <dependency><groupId>io.grpc</groupId><artifactId>grpc-netty-shaded</artifactId></dependency>
    <dependency><groupId>com.google.guava</groupId><artifactId>guava</artifactId></dependency>
    <dependency><groupId>org.slf4j</groupId><artifactId>slf4j-api</artifactId></dependency>
  </dependencies>
</project>
