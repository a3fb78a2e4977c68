<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>io.fenceq</groupId><artifactId>fenceq-parent</artifactId><version>0.5.1</version></parent>
  <artifactId>fenceq-tools</artifactId>
  <description>The commands demo, bench, chaos and simulate, which a production node does not load.</description>

  <dependencies>
    <dependency><groupId>io.fenceq</groupId><artifactId>fenceq-cli</artifactId></dependency>
    <dependency><groupId>io.fenceq</groupId><artifactId>fenceq-verification</artifactId></dependency>
    <dependency><groupId>io.fenceq</groupId><artifactId>fenceq-simulation</artifactId></dependency>
  </dependencies>

  <build>
    <finalName>fenceq-tools</finalName>
    <plugins>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <configuration>
          <archive><manifest><addClasspath>true</addClasspath><classpathPrefix>lib/</classpathPrefix></manifest></archive>
        </configuration>
      </plugin>
      <plugin><artifactId>maven-dependency-plugin</artifactId></plugin>
    </plugins>
  </build>
</project>
