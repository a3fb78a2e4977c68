<configuration>
  <appender name="STDERR" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <filter class="io.fenceq.cli.node.StepDownLogFilter"/>
    <encoder><pattern>%d{yyyy-MM-dd'T'HH:mm:ss.SSS'Z',UTC} %-5level %logger{0}: %msg%n</pattern></encoder>
  </appender>
  <logger name="io.fenceq" level="${FENCEQ_LOG_LEVEL:-INFO}"/>
  <!-- The load generator has thousands of clients, and reconnections and lost leases are expected in its runs. -->
  <logger name="io.fenceq.client" level="ERROR"/>
  <!-- The Raft library warns several times a second about a replica that is down; fenceq logs that once. -->
  <logger name="com.alipay.sofa.jraft" level="ERROR"/>
  <logger name="io.fenceq.audit" level="INFO"/>
  <root level="WARN"><appender-ref ref="STDERR"/></root>
</configuration>
