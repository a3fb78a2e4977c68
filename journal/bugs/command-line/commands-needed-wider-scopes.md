# Commands needed wider scopes than their requests

An independent tester (a model) found this, with tokens that the manual calls sufficient.

| Symptom | Cause | Fix |
|---|---|---|
| `task retry --payload` was refused with `administer` and `produce`. | It read the task first, which needs `read`. | If that read is denied, it sends the repair by name, as an HTTP client does. The owner refuses a step that has continued. |
| A token for named queues could not run `search`. | The command could only name a prefix. | `--queue` sets the request's existing field. |
| `backup resume` with a narrow token exited with 1, printed a class name, and advised a repeat. | It wrapped every failure alike. | It exits with 5, and names the scope. |

`key retry` and `key cancel` still need `read`, because only a read names the key's first task. The manual says so.

**Test.** `SecureClusterTest.commandsNeedOnlyTheScopesOfTheirRequests`.
