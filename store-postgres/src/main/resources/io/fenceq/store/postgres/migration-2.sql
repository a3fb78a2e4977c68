-- Adds Member.placementState.

ALTER TABLE fenceq.members ADD placement_state text NOT NULL DEFAULT '';

DROP FUNCTION fenceq.update_membership;

-- Records the heartbeat of member_name unless that is null, removes dead members if the time is before
-- sweep_deadline_micros, and returns the time.
CREATE FUNCTION fenceq.update_membership(
  member_name text, member_incarnation bigint, member_peer_address text, member_http_address text,
  member_is_draining boolean, member_placement_state text, own_session_key bigint, known_version bigint,
  sweep_deadline_micros bigint, sweep_interval_micros bigint, silence_timeout_micros bigint
) RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
  now_micros bigint := extract(epoch FROM clock_timestamp()) * 1000000;
  -- These commits are asynchronous, so a crash or failover can lose a version that the caller has seen.
  is_changed boolean := known_version > (SELECT view_version FROM fenceq.membership);
BEGIN
  IF member_name IS NOT NULL THEN
    UPDATE fenceq.members SET session_key = own_session_key, heartbeat_at_micros = now_micros
    WHERE (name, incarnation, peer_address, http_address, is_draining, placement_state)
      = (member_name, member_incarnation, member_peer_address, member_http_address, member_is_draining,
        member_placement_state);
    IF NOT FOUND THEN
      INSERT INTO fenceq.members AS m VALUES (member_name, member_incarnation, member_peer_address,
        member_http_address, member_is_draining, own_session_key, now_micros, member_placement_state)
      ON CONFLICT (name) DO UPDATE
      SET (incarnation, peer_address, http_address, is_draining, session_key, heartbeat_at_micros, placement_state)
        = (member_incarnation, member_peer_address, member_http_address, member_is_draining, own_session_key, now_micros,
          member_placement_state);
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
