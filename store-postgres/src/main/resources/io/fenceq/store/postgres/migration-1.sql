-- Never edit a released migration; add the next one and raise Schema.VERSION.

CREATE TABLE fenceq.cluster (
  cluster_id bigint NOT NULL,
  shard_count int NOT NULL
);

-- One LeaseRecord per shard.
CREATE TABLE fenceq.leases (
  shard int PRIMARY KEY,
  epoch bigint NOT NULL DEFAULT 0,
  tenure_epoch bigint NOT NULL DEFAULT 0,
  owner bigint NOT NULL DEFAULT 0,
  owner_name text NOT NULL DEFAULT '',
  view_version bigint NOT NULL DEFAULT 0,
  last_sequence bigint NOT NULL DEFAULT 0,
  shard_time_millis bigint NOT NULL DEFAULT 0
) WITH (fillfactor = 20, vacuum_truncate = false);

-- Invariant: a shard's rows include its commits through checkpoints.sequence, and fenceq.commits holds exactly the
-- later ones, through leases.last_sequence.
CREATE TABLE fenceq.checkpoints (
  shard int PRIMARY KEY,
  sequence bigint NOT NULL DEFAULT 0,
  shard_time_millis bigint NOT NULL DEFAULT 0
) WITH (fillfactor = 20, vacuum_truncate = false);

CREATE TABLE fenceq.commits (
  shard int,
  sequence bigint,
  shard_time_millis bigint NOT NULL,
  mutations bytea NOT NULL,
  PRIMARY KEY (shard, sequence)
) WITH (toast_tuple_target = 8160, vacuum_truncate = false, autovacuum_vacuum_cost_delay = 0,
        autovacuum_vacuum_scale_factor = 0, autovacuum_vacuum_threshold = 1000);
ALTER TABLE fenceq.commits ALTER mutations SET STORAGE EXTERNAL;

-- expires_at_millis is in shard time, and null for a row that never expires.
CREATE TABLE fenceq.rows (
  shard int,
  expires_at_millis bigint,
  key bytea,
  value bytea NOT NULL,
  PRIMARY KEY (shard, key)
) WITH (vacuum_truncate = false, autovacuum_vacuum_cost_delay = 0, autovacuum_vacuum_scale_factor = 0.05);
CREATE INDEX ON fenceq.rows (shard, expires_at_millis) WHERE expires_at_millis IS NOT NULL;

-- The numerous long-lived rows are apart, so that the frequent vacuums of fenceq.rows do not scan their indexes.
CREATE TABLE fenceq.retained_rows (LIKE fenceq.rows INCLUDING ALL);

CREATE TABLE fenceq.membership (
  view_version bigint NOT NULL,
  swept_at_micros bigint NOT NULL
);
INSERT INTO fenceq.membership VALUES (1, 0);

CREATE TABLE fenceq.members (
  name text PRIMARY KEY,
  incarnation bigint NOT NULL,
  peer_address text NOT NULL,
  http_address text NOT NULL,
  is_draining boolean NOT NULL,
  -- The key of an advisory lock that the member's connection holds until it closes.
  session_key bigint NOT NULL,
  heartbeat_at_micros bigint NOT NULL
) WITH (fillfactor = 20, vacuum_truncate = false);

-- Every commit calls this, because a configuration reload can change these settings at any time.
CREATE FUNCTION fenceq.check_durability() RETURNS boolean STABLE LANGUAGE plpgsql AS $$
DECLARE
  setting text;
BEGIN
  FOREACH setting IN ARRAY ARRAY['fsync', 'full_page_writes', 'synchronous_commit'] LOOP
    IF current_setting(setting) NOT IN ('on', 'remote_apply') THEN
      RAISE 'the server has %=%, which can lose a confirmed commit; set it to on', setting, current_setting(setting)
        USING ERRCODE = 'FQ001';
    END IF;
  END LOOP;
  RETURN true;
END $$;

-- Records the heartbeat of member_name unless that is null, removes dead members if the time is before
-- sweep_deadline_micros, and returns the time.
CREATE FUNCTION fenceq.update_membership(
  member_name text, member_incarnation bigint, member_peer_address text, member_http_address text,
  member_is_draining boolean, own_session_key bigint, known_version bigint, sweep_deadline_micros bigint,
  sweep_interval_micros bigint, silence_timeout_micros bigint
) RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
  now_micros bigint := extract(epoch FROM clock_timestamp()) * 1000000;
  -- These commits are asynchronous, so a crash or failover can lose a version that the caller has seen.
  is_changed boolean := known_version > (SELECT view_version FROM fenceq.membership);
BEGIN
  IF member_name IS NOT NULL THEN
    UPDATE fenceq.members SET session_key = own_session_key, heartbeat_at_micros = now_micros
    WHERE (name, incarnation, peer_address, http_address, is_draining)
      = (member_name, member_incarnation, member_peer_address, member_http_address, member_is_draining);
    IF NOT FOUND THEN
      INSERT INTO fenceq.members AS m VALUES (member_name, member_incarnation, member_peer_address,
        member_http_address, member_is_draining, own_session_key, now_micros)
      ON CONFLICT (name) DO UPDATE
      SET (incarnation, peer_address, http_address, is_draining, session_key, heartbeat_at_micros)
        = (member_incarnation, member_peer_address, member_http_address, member_is_draining, own_session_key, now_micros);
      is_changed := true;
    END IF;
  END IF;

  IF now_micros < sweep_deadline_micros THEN
    PERFORM FROM fenceq.membership WHERE abs(now_micros - swept_at_micros) >= sweep_interval_micros
    FOR UPDATE SKIP LOCKED;
    IF FOUND THEN
      UPDATE fenceq.membership SET swept_at_micros = now_micros;
      DELETE FROM fenceq.members WHERE name IN (
        SELECT name FROM fenceq.members
        WHERE heartbeat_at_micros < now_micros - silence_timeout_micros
          OR (session_key <> own_session_key AND pg_try_advisory_xact_lock_shared(session_key))
        FOR UPDATE SKIP LOCKED);
      is_changed := is_changed OR FOUND;
    END IF;
  END IF;

  IF is_changed THEN
    -- The clock keeps a lost version from being used again for other members.
    UPDATE fenceq.membership SET view_version = greatest(view_version + 1, known_version + 1, now_micros);
  END IF;
  RETURN now_micros;
END $$;
