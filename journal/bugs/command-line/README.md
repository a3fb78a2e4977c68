# Bug notes: the command line

Commands and settings. The [journal](../../README.md) lists the design decisions and the other subsystems.

- [A repair command changed a later step than the one it named](repair-command-changes-later-step.md)
- [A repair command changed another ordering key's task](repair-command-ignores-ordering-key.md)
- [A search that timed out reported a missing key](truncated-search-reports-not-found.md)
- [Commands needed wider scopes than their requests](commands-needed-wider-scopes.md)
- [Commands succeeded although their output was lost](unwritable-output-succeeds.md)
- [Misleading messages, and a feed discarded without a question](misleading-messages.md)
- [`rate-limit delete` asked for no confirmation](unconfirmed-rate-limit-deletion.md)
- [Settings were accepted but misread](misread-settings.md)
- [The advised repeat of `key cancel` cancelled the next task](repeated-key-cancellation.md)
- [The directory of a stopped cluster addressed another cluster](stopped-cluster-names-another.md)
