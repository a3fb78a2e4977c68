# Bug notes: monitoring and the dashboard

Metrics, alerts, search and the dashboard. The [journal](../../README.md) lists the design decisions and the other subsystems.

- [A dialog cancelled successors that it had not counted](dialog-cancels-uncounted-successors.md)
- [A long backoff keeps `FenceqTaskKeepsFailing` from firing](long-backoff-ends-alert.md)
- [A repair continued under the next user's name](sign-out-kept-state.md)
- [A rolling restart resolved a queue's alerts](restart-resolves-alerts.md)
- [A search result opened another account's task](search-opened-another-task.md)
- [Metrics omitted evicted partitions](metrics-omit-evicted-partitions.md)
- [No critical alert fired while every enqueue failed](store-outage-without-alert.md)
- [Rankings omitted the counts of idle partitions](rankings-omitted-idle-partitions.md)
- [Refused waits raised no alert](uncounted-refusals-of-waits.md)
- [The dashboard changed the payload of a correction or signal](dashboard-changes-entered-payload.md)
- [The dashboard never repeated a failed search](failed-search-is-not-repeated.md)
- [The dashboard sent its token to another cluster](dashboard-token-of-other-cluster.md)
- [The dashboard showed wrong states](dashboard-wrong-states.md)
- [The dashboard's cancellation of a running task needed its tab](dashboard-cancellation-needs-its-tab.md)
- [The search described an account with a scheduled payout as finished](search-omits-scheduled-task.md)
