/*
 * Safety model of one shard's move: a source and a target slot, brokers, and commands that move the shard or cancel that.
 * The script check beside this file runs it; lease_protocol.pml says how to run one variant.
 *
 * Each step is one request to a linearizable store. A process has one outstanding request, which depends only on what
 * the process has read before. So a late write is a process that runs late, and a crash is one that never runs again.
 * lease_protocol.pml shows that repeated writes have no effect.
 *
 * Invariants:
 *   a broker commits only to a slot that has exactly the rows of all earlier commits
 *   each tenure commits under a higher epoch than the tenures before it, so task IDs increase
 *   the slot that the layout and the seal lead to has not been dropped
 *
 * Options that must produce a counterexample:
 *   NO_SEAL                 the layout changes without a seal
 *   NO_EPOCH_FLOOR          the complete copy keeps the importer's epoch
 *   TAKE_USED_TARGET        a command acquires a target that a broker has used, and copies again
 *   PUBLISH_BEFORE_SEAL     the layout changes at the freeze
 *   SEAL_ANY_EPOCH          the seal is retried with the source's current epoch
 *   COPY_OUTDATED_ROWS      a row is older than the commits that are applied with it
 *   CANCEL_WITHOUT_FREEZE   a cancellation leaves another command's freeze in place
 *
 * Not modeled: liveness, shard time, reads, and a store that loses confirmed writes.
 */
#ifndef BROKER_COUNT
#define BROKER_COUNT 2
#endif
#define COMMAND_COUNT 2
#define MAX_COMMITS 3
#define KEY_COUNT 2
#define SOURCE 0
#define TARGET 1

mtype = { UNUSED, BROKER, IMPORT, FREEZE, SEALED, DROPPED };

typedef Slot {
    mtype kind = UNUSED;
    byte epoch, owner;
    byte rows[KEY_COUNT]
}
Slot slots[2];

byte layout = SOURCE;
bool hasSeal;

/* Commit i writes the value i + 2. The source starts with the value 1 in each row. */
byte expectedRows[KEY_COUNT], commitCount, lastCommitEpoch;
byte sourceKeys[MAX_COMMITS], sourceSequence;

/* The target's progress row. */
byte copiedSequence, cursor;

hidden byte key;

#define IS_CLOSED(slot) (slots[slot].kind == SEALED || slots[slot].kind == DROPPED)
#define CAN_ACQUIRE(slot, expectedEpoch) (!IS_CLOSED(slot) && slots[slot].epoch == expectedEpoch)
#define IS_OWNER(slot) (!IS_CLOSED(slot) && slots[slot].owner == _pid)

inline acquireLease(slot, newKind) {
    slots[slot].epoch++; slots[slot].owner = _pid; slots[slot].kind = newKind
}

inline dropSlot(slot) {
    slots[slot].kind = DROPPED;
    for (key : 0 .. KEY_COUNT - 1) { slots[slot].rows[key] = 0 }
    assert(slots[((layout == TARGET || hasSeal) -> TARGET : SOURCE)].kind != DROPPED)
}

inline commitRow(row) {
    for (key : 0 .. KEY_COUNT - 1) { assert(slots[slot].rows[key] == expectedRows[key]) }
    assert(hasCommitted || slots[slot].epoch > lastCommitEpoch);
    hasCommitted = true; lastCommitEpoch = slots[slot].epoch;
    slots[slot].rows[row] = commitCount + 2; expectedRows[row] = commitCount + 2; commitCount++;
    if
    :: slot == SOURCE -> sourceKeys[sourceSequence] = row; sourceSequence++
    :: else
    fi
}

proctype runBroker() {
    byte slot, knownEpoch;
    bool hasCommitted;
    atomic {
        if
        :: slot = SOURCE /* An outdated view. */
        :: slot = layout
        fi;
        slot = (slot == SOURCE && hasSeal -> TARGET : slot);
        knownEpoch = slots[slot].epoch
    }
    d_step { CAN_ACQUIRE(slot, knownEpoch) -> acquireLease(slot, BROKER); knownEpoch = 0 }
    do
    :: d_step { IS_OWNER(slot) && commitCount < MAX_COMMITS -> commitRow(0); skip }
    :: d_step { IS_OWNER(slot) && commitCount < MAX_COMMITS -> commitRow(1); skip }
    od
}

inline applyCommitsThrough(sequence) {
    do
    :: copiedSequence < sequence -> slots[TARGET].rows[sourceKeys[copiedSequence]] = copiedSequence + 2; copiedSequence++
    :: else -> break
    od;
    skip
}

#ifdef TAKE_USED_TARGET
#define MAY_TAKE_TARGET true
#else
#define MAY_TAKE_TARGET (slots[TARGET].kind != BROKER)
#endif

proctype runCommand() {
    byte knownEpoch, pageValue, pageSequence;
    bool isFrozen;
    d_step { MAY_TAKE_TARGET -> knownEpoch = slots[TARGET].epoch }
    d_step {
        CAN_ACQUIRE(TARGET, knownEpoch) ->
        cursor = (slots[TARGET].kind == BROKER -> 0 : cursor);
        acquireLease(TARGET, IMPORT); knownEpoch = 0
    }
    if
    :: /* Move. Only the target's owner changes the progress row, so it can be read at any time. */
        do
        :: d_step { IS_OWNER(TARGET) && cursor < KEY_COUNT ->
                pageValue = slots[SOURCE].rows[cursor]; pageSequence = sourceSequence };
#ifdef COPY_OUTDATED_ROWS
            pageSequence = sourceSequence;
#endif
            d_step { IS_OWNER(TARGET) ->
                applyCommitsThrough(pageSequence);
                slots[TARGET].rows[cursor] = pageValue; cursor++; pageValue = 0; pageSequence = 0 }
        :: d_step { cursor == KEY_COUNT -> knownEpoch = slots[SOURCE].epoch }; break
        od;
        atomic { CAN_ACQUIRE(SOURCE, knownEpoch) -> acquireLease(SOURCE, FREEZE); knownEpoch++; pageSequence = sourceSequence }
#ifdef PUBLISH_BEFORE_SEAL
        layout = TARGET;
#endif
        d_step { IS_OWNER(TARGET) ->
#ifndef NO_EPOCH_FLOOR
            slots[TARGET].epoch = (slots[TARGET].epoch > knownEpoch -> slots[TARGET].epoch : knownEpoch + 1);
#endif
            applyCommitsThrough(pageSequence); pageSequence = 0 }
#ifdef SEAL_ANY_EPOCH
        knownEpoch = slots[SOURCE].epoch;
#endif
#ifdef NO_SEAL
        layout = TARGET
#else
        d_step { CAN_ACQUIRE(SOURCE, knownEpoch) ->
            acquireLease(SOURCE, SEALED); hasSeal = true; knownEpoch = 0; assert(slots[TARGET].kind != DROPPED) }
        layout = TARGET;
        d_step { dropSlot(SOURCE) }
#endif
    :: /* Cancel. */
        d_step { !hasSeal -> knownEpoch = slots[SOURCE].epoch; isFrozen = slots[SOURCE].kind == FREEZE }
#ifndef CANCEL_WITHOUT_FREEZE
        if
        :: d_step { isFrozen && CAN_ACQUIRE(SOURCE, knownEpoch) -> acquireLease(SOURCE, FREEZE) }
        :: !isFrozen
        fi;
#endif
        atomic { IS_OWNER(TARGET) -> dropSlot(TARGET) }
    fi
}

init {
    byte count;
    atomic {
        for (count : 0 .. KEY_COUNT - 1) { slots[SOURCE].rows[count] = 1; expectedRows[count] = 1 }
        slots[SOURCE].kind = BROKER; slots[SOURCE].epoch = 1;
        for (count : 1 .. BROKER_COUNT) { run runBroker() }
        for (count : 1 .. COMMAND_COUNT) { run runCommand() }
    }
}
