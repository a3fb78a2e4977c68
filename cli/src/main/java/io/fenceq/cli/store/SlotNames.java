package io.fenceq.cli.store;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toSet;

import io.fenceq.store.ShardLocation;
import io.fenceq.store.StoreLayout;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The form GROUP:SLOT, in which {@code store recover} lists and accepts slots. */
final class SlotNames {
    private static final Pattern NAME_PATTERN = Pattern.compile("([0-9]{1,5}):([0-9]{1,5})");

    private SlotNames() {}

    static Set<ShardLocation> parseNames(List<String> names) {
        return names.stream().map(SlotNames::parseName).collect(toSet());
    }

    /** Returns one indented line per replica set, with the names of its slots and their shards. */
    static String formatNamesBySet(List<ShardLocation> locations, StoreLayout layout) {
        return locations.stream()
                .collect(groupingBy(location -> layout.getSetIndex(location.group()), TreeMap::new, toList()))
                .entrySet()
                .stream()
                .map(set -> "  replica set " + set.getKey() + ", shards "
                        + set.getValue().stream()
                                .map(location -> layout.getShardOfSlot(location.slot()))
                                .toList()
                        + ": "
                        + set.getValue().stream()
                                .map(location -> location.group() + ":" + location.slot())
                                .collect(joining(",")))
                .collect(joining("\n"));
    }

    private static ShardLocation parseName(String name) {
        Matcher matcher = NAME_PATTERN.matcher(name);
        checkArgument(matcher.matches(), "a slot must be GROUP:SLOT, such as 1:1030, but is \"%s\"", name);
        return new ShardLocation(Integer.parseInt(matcher.group(1)), Integer.parseInt(matcher.group(2)));
    }
}
