<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <groupId>io.fenceq</groupId>
  <artifactId>fenceq-parent</artifactId>
  <version>0.5.1</version>
  <packaging>pom</packaging>
  <name>fenceq</name>
  <description>A distributed task queue with per-key order and lease-fenced ownership.</description>
  <licenses>
    <license>
      <name>Apache-2.0</name>
      <url>https://www.apache.org/licenses/LICENSE-2.0</url>
    </license>
  </licenses>

  <modules>
    <module>protocol</module>
    <module>transport</module>
    <module>store-api</module>
    <module>store-testkit</module>
    <module>store-raft</module>
    <module>store-postgres</module>
    <module>core</module>
    <module>broker</module>
    <module>client</module>
    <module>simulation</module>
    <module>verification</module>
    <module>embedded</module>
    <module>outbox</module>
    <module>cli</module>
    <module>tools</module>
    <module>system-tests</module>
    <module>examples</module>
    <module>compatibility</module>
  </modules>

  <properties>
    <project.build.sourceEncoding>UTF-8</project.build.sourceEncoding>
    <maven.compiler.release>17</maven.compiler.release>
    <maven.compiler.failOnWarning>true</maven.compiler.failOnWarning>
    <grpc.version>1.85.1</grpc.version>
    <protobuf.version>4.36.2</protobuf.version>
    <!-- Most tests end before the optimizing compiler pays off. .ci/run sets 4 on a large machine. -->
    <test.compilerLevel>1</test.compilerLevel>
    <errorprone.options>-Xplugin:ErrorProne -XepDisableWarningsInGeneratedCode -XepExcludedPaths:.*/target/generated-.*</errorprone.options>
  </properties>

  <dependencyManagement>
    <dependencies>
      <dependency><groupId>io.netty</groupId><artifactId>netty-bom</artifactId><version>4.2.21.Final</version><type>pom</type><scope>import</scope></dependency>
      <dependency><groupId>io.grpc</groupId><artifactId>grpc-bom</artifactId><version>${grpc.version}</version><type>pom</type><scope>import</scope></dependency>
      <dependency><groupId>com.google.protobuf</groupId><artifactId>protobuf-bom</artifactId><version>${protobuf.version}</version><type>pom</type><scope>import</scope></dependency>
      <dependency><groupId>org.junit</groupId><artifactId>junit-bom</artifactId><version>5.14.5</version><type>pom</type><scope>import</scope></dependency>
      <dependency><groupId>io.prometheus</groupId><artifactId>prometheus-metrics-bom</artifactId><version>1.10.0</version><type>pom</type><scope>import</scope></dependency>
      <dependency><groupId>org.slf4j</groupId><artifactId>slf4j-bom</artifactId><version>2.0.17</version><type>pom</type><scope>import</scope></dependency>
      <dependency><groupId>com.fasterxml.jackson</groupId><artifactId>jackson-bom</artifactId><version>2.20.1</version><type>pom</type><scope>import</scope></dependency>
      <dependency><groupId>org.rocksdb</groupId><artifactId>rocksdbjni</artifactId><version>11.8.1</version></dependency>
      <dependency><groupId>info.picocli</groupId><artifactId>picocli</artifactId><version>4.7.7</version></dependency>
      <dependency><groupId>org.hdrhistogram</groupId><artifactId>HdrHistogram</artifactId><version>2.2.2</version></dependency>
      <dependency><groupId>com.google.guava</groupId><artifactId>guava</artifactId><version>33.5.0-jre</version></dependency>
      <dependency><groupId>it.unimi.dsi</groupId><artifactId>fastutil-core</artifactId><version>8.5.18</version></dependency>
      <dependency><groupId>com.tngtech.archunit</groupId><artifactId>archunit</artifactId><version>1.5.0</version></dependency>

      <dependency><groupId>io.fenceq</groupId><artifactId>fenceq-protocol</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>io.fenceq</groupId><artifactId>fenceq-transport</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>io.fenceq</groupId><artifactId>fenceq-store-api</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>io.fenceq</groupId><artifactId>fenceq-store-testkit</artifactId><version>${project.version}</version><scope>test</scope></dependency>
      <dependency><groupId>io.fenceq</groupId><artifactId>fenceq-store-raft</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>io.fenceq</groupId><artifactId>fenceq-store-postgres</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>io.fenceq</groupId><artifactId>fenceq-core</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>io.fenceq</groupId><artifactId>fenceq-broker</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>io.fenceq</groupId><artifactId>fenceq-client</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>io.fenceq</groupId><artifactId>fenceq-embedded</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>io.fenceq</groupId><artifactId>fenceq-outbox</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>io.fenceq</groupId><artifactId>fenceq-simulation</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>io.fenceq</groupId><artifactId>fenceq-verification</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>io.fenceq</groupId><artifactId>fenceq-cli</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>io.fenceq</groupId><artifactId>fenceq-tools</artifactId><version>${project.version}</version></dependency>
    </dependencies>
  </dependencyManagement>

  <dependencies>
    <dependency><groupId>org.jspecify</groupId><artifactId>jspecify</artifactId><version>1.0.1</version></dependency>
    <dependency><groupId>org.junit.jupiter</groupId><artifactId>junit-jupiter</artifactId><scope>test</scope></dependency>
  </dependencies>

  <build>
    <pluginManagement>
      <plugins>
        <plugin><artifactId>maven-compiler-plugin</artifactId><version>3.16.0</version></plugin>
        <plugin><artifactId>maven-resources-plugin</artifactId><version>3.3.1</version></plugin>
        <plugin><artifactId>maven-jar-plugin</artifactId><version>3.4.2</version></plugin>
        <plugin><artifactId>maven-install-plugin</artifactId><version>3.1.4</version></plugin>
        <plugin>
          <artifactId>maven-surefire-plugin</artifactId>
          <version>3.6.1</version>
          <configuration>
            <argLine>-XX:TieredStopAtLevel=${test.compilerLevel}</argLine>
            <!-- New for each run: a broker refuses a database fixture that lacks the commits of an earlier run. -->
            <environmentVariables><STATE_DIRECTORY>${project.build.directory}/state/${maven.build.timestamp}</STATE_DIRECTORY></environmentVariables>
            <failIfNoSpecifiedTests>false</failIfNoSpecifiedTests>
            <properties>
              <!-- Applies to each test and lifecycle method without @Timeout. -->
              <configurationParameters>
                junit.jupiter.execution.timeout.default = 5 m
                junit.jupiter.execution.timeout.threaddump.enabled = true
              </configurationParameters>
            </properties>
          </configuration>
        </plugin>
        <plugin>
          <groupId>io.github.ascopes</groupId>
          <artifactId>protobuf-maven-plugin</artifactId>
          <version>3.10.3</version>
          <configuration><protocVersion>${protobuf.version}</protocVersion></configuration>
          <executions><execution><goals><goal>generate</goal></goals></execution></executions>
        </plugin>
        <plugin>
          <groupId>com.diffplug.spotless</groupId>
          <artifactId>spotless-maven-plugin</artifactId>
          <version>3.11.0</version>
          <configuration>
            <java>
              <palantirJavaFormat><version>2.103.0</version></palantirJavaFormat>
            </java>
          </configuration>
        </plugin>
        <!-- bin/fenceq fills lib/ from the lists of both cli and tools, for which Maven may select different versions. -->
        <plugin>
          <artifactId>maven-dependency-plugin</artifactId>
          <version>3.8.1</version>
          <executions>
            <execution>
              <phase>package</phase>
              <goals><goal>build-classpath</goal></goals>
              <configuration>
                <includeScope>runtime</includeScope>
                <excludeArtifactIds>fenceq-cli</excludeArtifactIds>
                <outputFile>${project.build.directory}/classpath.txt</outputFile>
              </configuration>
            </execution>
          </executions>
        </plugin>
      </plugins>
    </pluginManagement>
  </build>

  <profiles>
    <!-- The formatter check, Error Prone and NullAway. -DskipChecks turns them off for a quick build. -->
    <profile>
      <id>checks</id>
      <activation><property><name>!skipChecks</name></property></activation>
      <build>
        <plugins>
          <plugin>
            <artifactId>maven-compiler-plugin</artifactId>
            <configuration>
              <annotationProcessorPaths>
                <path><groupId>com.google.errorprone</groupId><artifactId>error_prone_core</artifactId><version>2.42.0</version></path>
                <path><groupId>com.uber.nullaway</groupId><artifactId>nullaway</artifactId><version>0.14.4</version></path>
              </annotationProcessorPaths>
              <compilerArgs>
                <arg>-XDcompilePolicy=simple</arg>
                <arg>--should-stop=ifError=FLOW</arg>
                <arg>${errorprone.options} -Xep:NullAway:ERROR -XepOpt:NullAway:AnnotatedPackages=io.fenceq -XepOpt:NullAway:TreatGeneratedAsUnannotated=true</arg>
              </compilerArgs>
            </configuration>
            <executions>
              <execution>
                <id>default-testCompile</id>
                <configuration>
                  <compilerArgs>
                    <arg>-XDcompilePolicy=simple</arg>
                    <arg>--should-stop=ifError=FLOW</arg>
                    <arg>${errorprone.options} -Xep:NullAway:OFF</arg>
                  </compilerArgs>
                </configuration>
              </execution>
            </executions>
          </plugin>
          <plugin>
            <groupId>com.diffplug.spotless</groupId>
            <artifactId>spotless-maven-plugin</artifactId>
            <executions><execution><phase>validate</phase><goals><goal>check</goal></goals></execution></executions>
          </plugin>
        </plugins>
      </build>
    </profile>
    <!-- Adds sources and Javadoc to each artifact. bin/release uses it. -->
    <profile>
      <id>release</id>
      <build>
        <plugins>
          <plugin>
            <artifactId>maven-source-plugin</artifactId>
            <version>3.3.1</version>
            <executions><execution><goals><goal>jar-no-fork</goal></goals></execution></executions>
          </plugin>
          <plugin>
            <artifactId>maven-javadoc-plugin</artifactId>
            <version>3.11.2</version>
            <configuration><doclint>none</doclint><quiet>true</quiet><detectOfflineLinks>false</detectOfflineLinks></configuration>
            <executions><execution><goals><goal>jar</goal></goals></execution></executions>
          </plugin>
          <plugin><artifactId>maven-deploy-plugin</artifactId><version>3.1.4</version></plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>
