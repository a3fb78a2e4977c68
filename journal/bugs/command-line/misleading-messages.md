# Misleading messages, and a feed discarded without a question

An independent tester (a model) found these.

| Symptom | Fix |
|---|---|
| `group update --event-retention 0s` discarded the feed at once, although 0 means "no limit" in other options. | It asks, or needs `--yes`. `--partitions` loses nothing, and does not ask, so scripts keep working. |
| A count of -1 was reported as 4294967295, because the API's counts are unsigned. | The command refuses a negative count. |
| A time beyond the range of milliseconds printed a stack trace. | It is a usage error. |
| `task show` asked for `read-payload` from a token that had it for another queue, and showed no ordering key for a finished task. `search` blamed the workers for a used-up limit. | The messages name the real condition. |

**Test.** `ApiCommandTest.namesAValueThatIsOutOfRange` and `printsChangeFeed`. The last row changes only wording, and has none.
