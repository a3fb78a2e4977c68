package io.fenceq.broker;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;

/** Replaces one value of a JSON document, or a part of one text, as a seed decides. */
final class JsonMutator {
    private static final String VALUES = """
            [null, "", 0, -1, 2147483648, 9223372036854775808, 1e308, true, [], {}, [null], {"a": null}, "\\u0000", "*", "-1"]""";

    private final SplittableRandom random;
    private final List<String> fragments;

    JsonMutator(long seed, List<String> fragments) {
        random = new SplittableRandom(seed);
        this.fragments = fragments;
    }

    JsonNode selectElement(JsonNode array) {
        return array.get(random.nextInt(array.size()));
    }

    JsonNode mutateValue(JsonNode value) throws IOException {
        if (random.nextInt(5) > 0) {
            if (value instanceof ObjectNode object) {
                String name = Lists.newArrayList(object.fieldNames()).get(random.nextInt(object.size()));
                return object.set(name, mutateValue(object.get(name)));
            }
            if (value instanceof ArrayNode array) return array.add(mutateValue(array.remove(0)));
            if (value.isTextual()) {
                int start = random.nextInt(value.asText().length());
                String fragment = fragments.get(random.nextInt(fragments.size()));
                int end = random.nextInt(4) == 0 ? value.asText().length() : start + 1;
                return new TextNode(new StringBuilder(value.asText())
                        .replace(start, end, fragment)
                        .toString());
            }
        }
        return selectElement(TestBroker.parseJson(VALUES));
    }
}
