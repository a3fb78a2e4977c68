package io.fenceq.store.postgres;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** Rows that a statement receives as one array parameter per column, and reads with {@code unnest}. */
final class Columns {
    private final List<Class<?>> types;
    private final List<Object[]> rows = new ArrayList<>();

    /** Each type is one of int, long, boolean, String and byte[]. */
    Columns(Class<?>... types) {
        this.types = List.of(types);
    }

    void addRow(Object... values) {
        rows.add(values);
    }

    /** Returns the arrays of all {@code tables}, in order. */
    static Object[] toParameters(Columns... tables) {
        return Arrays.stream(tables).flatMap(Columns::createArrays).toArray();
    }

    private Stream<Object> createArrays() {
        List<Object> arrays = new ArrayList<>();
        for (int i = 0; i < types.size(); i++) {
            int column = i;
            Stream<Object> values = rows.stream().map(row -> row[column]);
            Class<?> type = types.get(column);
            if (type == int.class)
                arrays.add(values.mapToInt(Integer.class::cast).toArray());
            else if (type == long.class)
                arrays.add(values.mapToLong(Long.class::cast).toArray());
            else if (type == boolean.class) arrays.add(values.toArray(Boolean[]::new));
            else if (type == String.class) arrays.add(values.toArray(String[]::new));
            else arrays.add(values.toArray(byte[][]::new));
        }
        return arrays.stream();
    }
}
