# Bug notes: damaged and outdated disks

Detecting corrupt, copied or rolled-back data of a store node. The [journal](../../README.md) lists the design decisions and the other subsystems.

- [A block-level rollback went unnoticed in an idle group](rollback-of-idle-group.md)
- [A block-level rollback went unnoticed once its witnesses had restarted (partly open)](block-level-rollback.md)
- [A copy from before the addition of replicas served alone](early-copy-of-first-replica.md)
- [A corrupt blob stopped a node without naming a path](corrupt-blob-without-path.md)
- [A corrupt MANIFEST spread by checkpoint](corrupt-checkpoint-spreads.md)
- [A crash during the restore of a 0.4.0 checkpoint could stop a node for good](checkpoint-without-term.md)
- [A missing segment brought back a truncated entry](lost-middle-segment.md)
- [A replaced archive file went unnoticed](replaced-archive-file.md)
- [Small blob files accumulated, each with a file descriptor](small-blob-files-accumulate.md)
- [A replica discarded committed entries for an incomplete leader](committed-entry-discarded.md)
- [A replica that lost the end of its log counted as intact](lost-log-end.md)
- [A replica that was restored in place counted as intact](restore-in-place.md)
- [A second rollback within 17 minutes reused generations](second-rollback-reused-generations.md)
- [A second upgrade from 0.4.0 stopped intact replicas](disks-replaced-during-downgrade.md)
- [A start during a restore erased the sign of a copy](start-during-restore.md)
- [A store whose group directories were deleted started empty](deleted-group-directories.md)
- [A zeroed archive footer stopped a node without naming the file](zeroed-archive-footer.md)
- [`chmod -R` made intact replicas suspect](chmod-makes-replicas-suspect.md)
- [Copies from before the first entry resumed as a new store](copies-from-before-first-entry.md)
- [Expired events stayed on disk while another feed of their shard was busy](expired-events-behind-busy-feed.md)
- [Moved shards kept their disk space](moved-shards-keep-disk-space.md)
- [Restarts after a move of all volumes needed an operator](restart-after-survey-of-copies.md)
- [Restarts filled the disk](restarts-fill-the-disk.md)
- [The emptied first replica elected itself](first-replica-elects-itself.md)
- [Three copies from before a growth to five replicas served alone](copies-from-before-growth.md)
