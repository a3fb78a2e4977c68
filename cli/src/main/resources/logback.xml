<configuration>
  <appender name="STDERR" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder><pattern>%d{yyyy-MM-dd'T'HH:mm:ss.SSS'Z',UTC} %-5level %logger{0}: %msg%n</pattern></encoder>
  </appender>
  <logger name="io.fenceq" level="${FENCEQ_LOG_LEVEL:-INFO}"/>
  <!-- The load generator has thousands of clients, and reconnections and lost leases are expected in its runs. -->
  <logger name="io.fenceq.client" level="ERROR"/>
  <!-- The Raft library warns several times a second about a replica that is down; fenceq logs that once. -->
  <logger name="com.alipay.sofa.jraft" level="ERROR"/>
  <logger name="io.fenceq.audit" level="INFO"/>
  <!-- It would write a stack trace for each connection that does not speak TLS, which anyone can open. -->
  <logger name="com.linecorp.armeria.server.HttpServerPipelineConfigurator" level="ERROR"/>
  <!-- It would warn at every start about the v1alpha reflection service, which many tools need. -->
  <logger name="com.linecorp.armeria.server.grpc.GrpcServiceBuilder" level="ERROR"/>
  <!-- It would warn when a certificate is reloaded, about a gauge of Armeria that nothing exports. -->
  <logger name="io.micrometer" level="ERROR"/>
  <root level="WARN"><appender-ref ref="STDERR"/></root>
</configuration>
