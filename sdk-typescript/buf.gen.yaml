version: v2
clean: true
inputs:
  - directory: ../protocol/src/main/proto
    paths: [../protocol/src/main/proto/fenceq/v1/fenceq.proto]
# As in the HTTP API, IDs are decimal strings, because they can exceed the precision of a number.
managed:
  enabled: true
  override:
    - { field_option: jstype, value: JS_STRING, field: fenceq.v1.Subscription.session_id }
    - { field_option: jstype, value: JS_STRING, field: fenceq.v1.ClientFrame.ended_session_ids }
    - { field_option: jstype, value: JS_STRING, field: fenceq.v1.ServerFrame.cluster_id }
    - { field_option: jstype, value: JS_STRING, field: fenceq.v1.ServerFrame.history_id }
    - { field_option: jstype, value: JS_STRING, field: fenceq.v1.CallOrder.history_id }
    - { field_option: jstype, value: JS_STRING, field: fenceq.v1.CallOrder.known_history_ids }
    - { field_option: jstype, value: JS_STRING, field: fenceq.v1.Problem.history_id }
    - { field_option: jstype, value: JS_STRING, field: fenceq.v1.BrokerIdentity.incarnation }
    - { field_option: jstype, value: JS_STRING, field: fenceq.v1.GetTaskRequest.content_digest }
    - { field_option: jstype, value: JS_STRING, field: fenceq.v1.EnqueueTaskRequest.call_id }
    - { field_option: jstype, value: JS_STRING, field: fenceq.v1.Predecessor.call_id }
    - { field_option: jstype, value: JS_STRING, field: fenceq.v1.Predecessor.content_digest }
    - { field_option: jstype, value: JS_STRING, field: fenceq.v1.LeaseNotice.task_id }
    - { field_option: jstype, value: JS_STRING, field: fenceq.v1.LeasedTask.task_id }
    - { field_option: jstype, value: JS_STRING, field: fenceq.v1.EnqueueTaskResponse.task_id }
    - { field_option: jstype, value: JS_STRING, field: fenceq.v1.TaskStatus.task_id }
    - { field_option: jstype, value: JS_STRING, field: fenceq.v1.TaskPayload.task_id }
    - { field_option: jstype, value: JS_STRING, field: fenceq.v1.KeyHistoryEntry.task_id }
    - { field_option: jstype, value: JS_STRING, field: fenceq.v1.GroupEvent.task_id }
    - { field_option: jstype, value: JS_STRING, field: fenceq.v1.GroupEvent.offset }
    - { field_option: jstype, value: JS_STRING, field: fenceq.v1.RepairTaskRequest.expected_task_id }
    - { field_option: jstype, value: JS_STRING, field: fenceq.v1.RepairTaskRequest.max_successor_id }
    - { field_option: jstype, value: JS_STRING, field: fenceq.v1.Partition.read_watermark }
    - { field_option: jstype, value: JS_STRING, field: fenceq.v1.Partition.ack_watermark }
    - { field_option: jstype, value: JS_STRING, field: fenceq.v1.EndReplayRequest.backup_version }
plugins:
  - local: protoc-gen-ts_proto
    out: src/generated
    opt:
      - useJsTypeOverride=true
      - stringEnums=true
      - enumsAsLiterals=true
      - useMapType=true
      - useExactTypes=false
      - outputServices=false
      - importSuffix=.js
