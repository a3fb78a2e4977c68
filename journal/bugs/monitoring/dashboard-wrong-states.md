# The dashboard showed wrong states

**Found by** an independent tester (a model).

| How it showed | Cause | Fix |
|---|---|---|
| "No task is blocked" beside "Blocked 20" | An empty later page had the text of an empty listing. | Task, queue and history listings say that they end before the page. A complete listing also replaces its tab's older count. |
| Wrong rankings and missed tasks with a token of exact queue names | The API took only prefixes, so the page imitated it with `GetQueue` and `GetTask`. | `SearchTasks` and `ListBacklogs` accept `queue`. The imitation is deleted. |
| The oldest task was row 294 | Tasks are listed by partition. | The page says so, and shows the partition. |
| Errors were cut off before they differed | One line with an ellipsis | They wrap, and scroll if very long. |
| "Is scheduled" for a past time | The timer runs just after the repair's commit. | The dialog and the notice say that the task is due at once. |
| "Nothing matches" for an account with only a scheduled task | No row relates such a task to its key. | The search scans scheduled tasks; see below. |
| A filter's text above an unfiltered list; a prefix that did not filter queues | Inputs survived a navigation; the prefix was not passed on. | Inputs follow the route, and both prefixes apply. |
| Ages of "0 ms" | The browser's clock | Times come from the responses' `Date` header. |

**Scheduled tasks.** An index by key would change the row format, and lack the tasks of earlier releases. Instead each owner names its partitions that have scheduled tasks and to which the text hashes. The gateway scans those whose group has no match yet, 16 pages at a time.

**Cost.** A search can take up to 2 s more, and is `truncated` if it has not read all of these tasks by then. Ages are accurate to about a second. During a rolling upgrade, a search with `queue` is `UNAVAILABLE` if it reaches an owner of 0.4.0, which would ignore the field and show other queues; such an owner also names no scheduled tasks.

**Tests.** `OperatorQueryTest`, and the five browser tests from "does not call a state empty…" to "applies the queue prefix…".

## Repairs, scopes and small screens

A second tester (a model) found these.

| How it showed | Cause | Fix |
|---|---|---|
| A task that keeps failing could not be cancelled | The request named the attempt that was shown, and a leased task had no button. | Such a cancellation names only the task's ID and step. If the task is leased, the page pauses its key, waits for the attempt's end, cancels and resumes. `allowLeased` is not the default, because the successor would overlap the attempt. |
| A blank `PERMISSION_DENIED` page for a task of the token's own queue | The link named the current step, in another team's queue. | It names the step by which the task was found. Actions need the current step's queue. |
| The focus returned to the top after a repair | The refresh replaced the button. | `focus.js` moves it to the button's successor. |

The broker now [stores that cancellation](dashboard-cancellation-needs-its-tab.md), and the page pauses no key.
