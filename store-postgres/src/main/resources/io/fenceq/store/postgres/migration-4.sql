-- The tables with which brokers detect lost commits. Release 0.4.1 created some of them without a migration.

-- One row: the identity of the server that brokers last accepted.
CREATE TABLE IF NOT EXISTS fenceq.timeline (
  system_id bigint,
  timeline_id text,
  database_oid oid,
  table_oids oid[],
  -- While this is not null, brokers refuse the database.
  loss_reason text
);
ALTER TABLE fenceq.timeline REPLICA IDENTITY FULL,
  DROP COLUMN IF EXISTS is_synchronous, DROP COLUMN IF EXISTS synchronous_names,
  -- The connected standbys, and those of them for which every commit waits. Null until a broker has recorded them.
  ADD standby_count int, ADD synchronous_standby_count int,
  -- Identifies the last `store recover`, and increases with each.
  ADD recovered_at_micros bigint NOT NULL DEFAULT 0;

-- One row per client process. Rows are never deleted, because an absent row is evidence of a loss.
CREATE TABLE IF NOT EXISTS fenceq.witnesses (
  id bigint PRIMARY KEY,
  commit_number bigint NOT NULL,
  -- Null unless the commit followed the last verification of a server start.
  committed_at timestamptz,
  -- The server start since which a broker has found this client's last commit.
  verified_start timestamptz
) WITH (fillfactor = 20, vacuum_truncate = false);
-- Whether that broker knew that the client had confirmed no later commit.
ALTER TABLE fenceq.witnesses ADD is_verified_exactly boolean NOT NULL DEFAULT false;

-- One row: the last server start that brokers accepted. After a loss, lost_after precedes all lost commits.
CREATE TABLE IF NOT EXISTS fenceq.verified_start AS
SELECT pg_postmaster_start_time() AS started_at, clock_timestamp() AS verified_at, NULL::timestamptz AS lost_after;
ALTER TABLE fenceq.verified_start REPLICA IDENTITY FULL;

-- One row per accepted server start, with the time of the last commit before it.
CREATE TABLE fenceq.server_starts (
  verified_at timestamptz NOT NULL,
  last_commit_at timestamptz NOT NULL
);
ALTER TABLE fenceq.server_starts REPLICA IDENTITY FULL;

DO $$ BEGIN
  IF to_regclass('fenceq.outages') IS NOT NULL THEN
    INSERT INTO fenceq.server_starts SELECT ended_at, last_commit_at FROM fenceq.outages WHERE last_commit_at IS NOT NULL;
  ELSE
    -- Releases before 0.4.1 stored no commit times, but their brokers swept the members every 0.1 s.
    INSERT INTO fenceq.server_starts
    SELECT verified_at, greatest(to_timestamp(swept_at_micros / 1e6), (SELECT min(applied_at) FROM fenceq.migrations))
    FROM fenceq.verified_start, fenceq.membership;
  END IF;
END $$;
DROP TABLE IF EXISTS fenceq.outages;
DROP FUNCTION IF EXISTS fenceq.record_idle_period CASCADE;
