package io.fenceq.store;

import java.util.List;

/**
 * The live brokers, sorted by name.
 *
 * @param version positive; increases with every change, also across store leaders and restarts. Equal versions have
 *     equal members.
 */
public record MembershipView(long version, List<Member> members) {}
