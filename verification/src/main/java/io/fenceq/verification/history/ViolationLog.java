package io.fenceq.verification.history;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** Counts all violations and keeps the first few descriptions of each type. Thread-safe. */
public final class ViolationLog {
    private static final int MAX_DESCRIPTIONS_PER_TYPE = 10;

    private final Map<ViolationType, Long> countsByType = new EnumMap<>(ViolationType.class);
    private final List<String> descriptions = new ArrayList<>();

    /** {@code subject} is converted to text only if the description is kept. */
    public synchronized void addViolation(ViolationType type, String detail, Object subject) {
        if (countsByType.merge(type, 1L, Long::sum) <= MAX_DESCRIPTIONS_PER_TYPE) {
            descriptions.add(type.getGuarantee() + " " + type + ": " + detail + "; " + subject);
        }
    }

    public synchronized long getCount() {
        return countsByType.values().stream().mapToLong(Long::longValue).sum();
    }

    public synchronized Map<ViolationType, Long> getCountsByType() {
        return Map.copyOf(countsByType);
    }

    public synchronized List<String> getDescriptions() {
        return List.copyOf(descriptions);
    }
}
