package io.fenceq.cli.output;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;

/** Aligned columns. Every cell is escaped, and columns of numbers are aligned to the right. */
public final class Table {
    /** A wider cell is printed whole and shifts the rest of its own row only. */
    private static final int MAX_COLUMN_WIDTH = 48;

    private final List<String[]> rows = new ArrayList<>();
    private final int[] widths;
    private final boolean[] isNumeric;
    private final boolean hasHeader;

    /** Creates a table of names and values. */
    public Table() {
        this(2, false);
    }

    public Table(String... headers) {
        this(headers.length, true);
        addRow((Object[]) headers);
    }

    private Table(int columnCount, boolean hasHeader) {
        this.hasHeader = hasHeader;
        widths = new int[columnCount];
        isNumeric = new boolean[columnCount];
    }

    /** An empty cell is shown as "-". */
    public Table addRow(Object... values) {
        String[] cells = new String[values.length];
        for (int column = 0; column < cells.length; column++) {
            String text = TerminalText.escapeText(values[column].toString());
            cells[column] = text.isEmpty() ? "-" : text;
            widths[column] = Math.max(widths[column], Math.min(cells[column].length(), MAX_COLUMN_WIDTH));
            isNumeric[column] |= hasHeader && values[column] instanceof Number;
        }
        rows.add(cells);
        return this;
    }

    public void printTo(PrintWriter output) {
        for (String[] cells : rows) {
            StringBuilder line = new StringBuilder();
            for (int column = 0; column < cells.length; column++) {
                String padding = " ".repeat(Math.max(0, widths[column] - cells[column].length()));
                if (isNumeric[column]) line.append(padding).append(cells[column]);
                else line.append(cells[column]).append(padding);
                line.append("  ");
            }
            output.println(line.toString().stripTrailing());
        }
    }
}
