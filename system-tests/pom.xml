<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>io.fenceq</groupId><artifactId>fenceq-parent</artifactId><version>0.5.1</version></parent>
  <artifactId>fenceq-system-tests</artifactId>
  <description>Tests of the whole system: clusters of real processes, and the dependencies between packages.</description>

  <properties>
    <!-- These tests wait for timeouts and for nodes much of the time, so one JVM leaves even 2 cores partly idle. -->
    <forkCount>2</forkCount>
  </properties>

  <dependencies>
    <dependency><groupId>io.fenceq</groupId><artifactId>fenceq-tools</artifactId><scope>test</scope></dependency>
    <dependency><groupId>io.fenceq</groupId><artifactId>fenceq-store-testkit</artifactId></dependency>
    <dependency><groupId>com.tngtech.archunit</groupId><artifactId>archunit</artifactId><scope>test</scope></dependency>
  </dependencies>

  <build>
    <plugins>
      <!-- See NodeClassArchive. -->
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <argLine>-XX:TieredStopAtLevel=${test.compilerLevel} "-XX:SharedArchiveFile=${project.build.directory}/nodes.jsa" -Xlog:cds*=off</argLine>
          <!-- The same on every machine, and the longest classes start first. -->
          <runOrder>alphabetical</runOrder>
          <environmentVariables>
            <!-- Pre-touched heaps would take 14 GiB per cluster, and lengthen each start of a node. -->
            <FENCEQ_JAVA_OPTIONS>-XX:TieredStopAtLevel=${test.compilerLevel} -XX:-AlwaysPreTouch</FENCEQ_JAVA_OPTIONS>
            <FENCEQ_BROKER_WARM_UP_SECONDS>1</FENCEQ_BROKER_WARM_UP_SECONDS>
          </environmentVariables>
          <systemPropertyVariables>
            <fenceq.classArchive>${project.build.directory}/nodes.jsa</fenceq.classArchive>
          </systemPropertyVariables>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
