/*
 * One ordering key during two splits of its group. Its partition is 0, then 1, then 2, so the earlier ones are the ancestors of
 * the later ones. A step of an owner is one commit: lease_protocol.pml shows that takeovers and late writes keep a prefix of those.
 * Gateways have routes of any age, repeat each enqueue any number of times, and are delayed without bound between two hops.
 *
 * Each of these options is a defect that violates an invariant:
 *   NO_ROUTE_CHECK        an owner that knows of a split serves an idle key that is no longer its own
 *   NO_RESERVATIONS       a scheduled task does not reserve its key in its partition
 *   PASS_BEFORE_SCAN      an ancestor passes keys on before it has reserved those of its earlier scheduled tasks
 *   RESET_AT_NEXT_SPLIT   an ancestor serves the keys that have left while it reserves those of a second split
 *   PASS_BEFORE_COMMIT    an ancestor passes a key on whose last completion a takeover can still undo
 *   NO_TASK_CHECK         an ancestor does not report the tasks that it has
 *   NO_ID_FLOOR           a partition ignores the task IDs of its ancestors
 *   SKIP_FIRST_ANCESTOR   a request visits only the last ancestor
 *   SUMMARY_BEFORE_SPLIT  an ancestor publishes a summary while it still accepts idle keys
 *   SUMMARY_WITHOUT_KEY   a summary lists tasks, but not ordering keys
 *   SNAPSHOT_OLDEST_FIRST a reader of the change feed takes the ancestors' end offsets before those of the later partitions
 */

#define PARTITION_COUNT 3
#define TASK_COUNT 2
#ifndef GATEWAY_COUNT
#define GATEWAY_COUNT 2
#endif

#define ABSENT 0
#define SCHEDULED 1
#define QUEUED 2
#define FINISHED 3

#define STATE(p, t) state[(p) * TASK_COUNT + (t)]
#define HAS_STATE(p, s) (STATE(p, 0) == s || STATE(p, 1) == s)
#define TASK_BITS(p) ((STATE(p, 0) != ABSENT) | (STATE(p, 1) != ABSENT) << 1)
#define KEY_BIT 4
#define MAX(a, b) ((a) > (b) -> (a) : (b))

#ifdef NO_RESERVATIONS
#define HAS_KEY(p) HAS_STATE(p, QUEUED)
#else
#define HAS_KEY(p) (HAS_STATE(p, QUEUED) || (areKeysReserved[p] && HAS_STATE(p, SCHEDULED)))
#endif

#ifdef PASS_BEFORE_SCAN
#define PASSES_KEYS(p) knowsSplit[p]
#else
#define PASSES_KEYS(p) areKeysReserved[p]
#endif

byte newestPartition;
byte state[PARTITION_COUNT * TASK_COUNT];
bool knowsSplit[PARTITION_COUNT];
bool areKeysReserved[PARTITION_COUNT];
byte lastTaskId[PARTITION_COUNT];

/* The latest summary that a descendant has loaded. It may be of any age. */
bool hasSummary[PARTITION_COUNT];
byte summaryBits[PARTITION_COUNT];
byte summaryTaskId[PARTITION_COUNT];

/* The change feed has one event for each task that joins the key. */
byte eventCount[PARTITION_COUNT];
byte keyTaskId;

/* The only completion that is decided and not committed: partition * TASK_COUNT + task + 1, or 0. */
byte openCompletion;

inline appendTask(p, t) {
  STATE(p, t) = QUEUED;
  lastTaskId[p]++;
  /* Task IDs rise per key. */
  assert(lastTaskId[p] > keyTaskId);
  keyTaskId = lastTaskId[p];
  eventCount[p]++
}

inline createTask(p, t) {
#ifndef NO_ID_FLOOR
  lastTaskId[p] = MAX(lastTaskId[p], floor);
#endif
  if
  :: appendTask(p, t)
  :: STATE(p, t) = SCHEDULED
  fi
}

#define EXCLUDES(a, t) (hasSummary[a] && (summaryBits[a] & (KEY_BIT | 1 << (t))) == 0)
#define EXCLUDES_ANCESTORS(p, t) (((p) < 1 || EXCLUDES(0, t)) && ((p) < 2 || EXCLUDES(1, t)))
#define SUMMARY_FLOOR(p) MAX(((p) > 0 -> (summaryTaskId[0]) : 0), ((p) > 1 -> (summaryTaskId[1]) : 0))

#ifdef NO_ROUTE_CHECK
#define IS_ROUTE_OUTDATED(p) false
#else
#define IS_ROUTE_OUTDATED(p) knowsSplit[p]
#endif

#ifdef PASS_BEFORE_COMMIT
#define IS_COMMITTED(p) true
#else
#define IS_COMMITTED(p) (openCompletion == 0 || (openCompletion - 1) / TASK_COUNT != (p))
#endif

active [GATEWAY_COUNT] proctype gateway() {
  byte task, home, hop, floor;
  bool isWalking, isFound;

  do
  :: atomic {
       !isWalking ->
       if :: task = 0 :: task = 1 fi;
       if :: home = 0 :: newestPartition >= 1 -> home = 1 :: newestPartition >= 2 -> home = 2 fi;
       IS_COMMITTED(home);
       if
       :: STATE(home, task) != ABSENT || IS_ROUTE_OUTDATED(home) -> task = 0; home = 0
       :: else ->
          if
          :: EXCLUDES_ANCESTORS(home, task) -> floor = SUMMARY_FLOOR(home); createTask(home, task); task = 0; home = 0; floor = 0
          /* A filter can have false positives. */
          :: home > 0 ->
             isWalking = true;
#ifdef SKIP_FIRST_ANCESTOR
             hop = home - 1
#endif
          fi
       fi
     }
  :: atomic {
       isWalking && IS_COMMITTED(hop) ->
       if
       :: hop == home && IS_ROUTE_OUTDATED(hop) -> isWalking = false
       :: hop < home && PASSES_KEYS(hop) && !HAS_KEY(hop) ->
#ifndef NO_TASK_CHECK
          isFound = isFound || STATE(hop, task) != ABSENT;
#endif
          floor = MAX(floor, lastTaskId[hop]);
          hop++
       :: else ->
          if
          :: isFound || STATE(hop, task) != ABSENT
          :: else -> createTask(hop, task)
          fi;
          isWalking = false
       fi;
       if
       :: !isWalking -> task = 0; home = 0; hop = 0; floor = 0; isFound = false
       :: else
       fi
     }
  od
}

inline runOwner(p, t) {
  if
  :: p < newestPartition && !knowsSplit[p] -> knowsSplit[p] = true
  :: knowsSplit[p] && !areKeysReserved[p] -> areKeysReserved[p] = true
#ifdef RESET_AT_NEXT_SPLIT
  :: p + 1 < newestPartition && areKeysReserved[p] -> areKeysReserved[p] = false
#endif
  :: STATE(p, t) == SCHEDULED && IS_COMMITTED(p) -> appendTask(p, t)
  :: STATE(p, t) == QUEUED && openCompletion == 0 -> STATE(p, t) = FINISHED; openCompletion = p * TASK_COUNT + t + 1
#ifdef SUMMARY_BEFORE_SPLIT
  :: p < newestPartition && IS_COMMITTED(p) ->
#else
  :: PASSES_KEYS(p) && IS_COMMITTED(p) ->
#endif
     hasSummary[p] = true;
     summaryTaskId[p] = lastTaskId[p];
#ifdef SUMMARY_WITHOUT_KEY
     summaryBits[p] = TASK_BITS(p)
#else
     summaryBits[p] = TASK_BITS(p) | (HAS_KEY(p) -> KEY_BIT : 0)
#endif
  fi
}

#define COPY_COUNT(t) ((STATE(0, t) != ABSENT) + (STATE(1, t) != ABSENT) + (STATE(2, t) != ABSENT))
#define IS_UNFINISHED(p) (HAS_STATE(p, QUEUED) || HAS_STATE(p, SCHEDULED))

active proctype owners() {
  do
  :: atomic { newestPartition < PARTITION_COUNT - 1 -> newestPartition++ }
  :: atomic { runOwner(0, 0) }
  :: atomic { runOwner(0, 1) }
  :: atomic { runOwner(1, 0) }
  :: atomic { runOwner(1, 1) }
  :: atomic { runOwner(2, 0) }
  :: atomic { runOwner(2, 1) }
  /* The completion commits, or a takeover loses it. */
  :: atomic { openCompletion != 0 -> openCompletion = 0 }
  :: atomic { openCompletion != 0 -> state[openCompletion - 1] = QUEUED; openCompletion = 0 }
  /* A task key has one task, and an ordering key has unfinished tasks in one partition. */
  :: assert(COPY_COUNT(0) <= 1 && COPY_COUNT(1) <= 1 && IS_UNFINISHED(0) + IS_UNFINISHED(1) + IS_UNFINISHED(2) <= 1)
  od
}

/* A snapshot reads one end offset at a time. The reader then delivers the snapshot's events, ancestors first. */
active proctype feedReader() {
  byte endOffset[PARTITION_COUNT];

#ifdef SNAPSHOT_OLDEST_FIRST
  endOffset[0] = eventCount[0];
  endOffset[1] = eventCount[1];
  endOffset[2] = eventCount[2];
#else
  endOffset[2] = eventCount[2];
  endOffset[1] = eventCount[1];
  endOffset[0] = eventCount[0];
#endif
  /* No event of an ancestor remains, or will follow, once a later partition has delivered one. */
  assert((endOffset[1] + endOffset[2] == 0 || endOffset[0] == eventCount[0]) && (endOffset[2] == 0 || endOffset[1] == eventCount[1]))
}
