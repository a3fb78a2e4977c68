<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>io.fenceq</groupId><artifactId>fenceq-parent</artifactId><version>0.5.1</version></parent>
  <artifactId>fenceq-embedded</artifactId>
  <description>A complete server in one process, and a JUnit 5 extension that starts it.</description>

  <dependencies>
    <dependency><groupId>io.fenceq</groupId><artifactId>fenceq-client</artifactId></dependency>
    <dependency><groupId>io.fenceq</groupId><artifactId>fenceq-broker</artifactId></dependency>
    <dependency><groupId>io.fenceq</groupId><artifactId>fenceq-store-raft</artifactId></dependency>
    <dependency><groupId>org.junit.jupiter</groupId><artifactId>junit-jupiter-api</artifactId><scope>provided</scope></dependency>
  </dependencies>

  <profiles>
    <!-- The released jar has its own Netty and Jackson, so the versions that an application manages have no effect. -->
    <profile>
      <id>shaded</id>
      <build>
        <plugins>
          <plugin>
            <artifactId>maven-shade-plugin</artifactId>
            <version>3.6.1</version>
            <executions><execution><goals><goal>shade</goal></goals></execution></executions>
            <configuration>
              <promoteTransitiveDependencies>true</promoteTransitiveDependencies>
              <artifactSet>
                <includes>
                  <include>io.fenceq</include>
                  <include>io.netty</include>
                  <include>com.fasterxml.jackson.*</include>
                  <include>com.alipay.sofa</include>
                </includes>
                <excludes><exclude>io.fenceq:fenceq-client</exclude><exclude>io.fenceq:fenceq-protocol</exclude></excludes>
              </artifactSet>
              <relocations>
                <relocation><pattern>io.netty</pattern><shadedPattern>io.fenceq.shaded.io.netty</shadedPattern></relocation>
                <relocation><pattern>com.fasterxml</pattern><shadedPattern>io.fenceq.shaded.com.fasterxml</shadedPattern></relocation>
                <relocation>
                  <pattern>META-INF/native/libnetty</pattern><shadedPattern>META-INF/native/libio_fenceq_shaded_netty</shadedPattern><rawString>true</rawString>
                </relocation>
              </relocations>
              <transformers>
                <transformer implementation="org.apache.maven.plugins.shade.resource.ServicesResourceTransformer"/>
              </transformers>
            </configuration>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>
