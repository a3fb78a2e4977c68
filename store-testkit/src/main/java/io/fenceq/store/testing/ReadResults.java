package io.fenceq.store.testing;

import io.fenceq.store.ReadResult;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** Read results hold arrays, so tests compare their text. */
public final class ReadResults {
    private static final HexFormat HEX = HexFormat.of();

    private ReadResults() {}

    /** Returns a text that is equal exactly for results with equal content. */
    public static String formatResult(@Nullable ReadResult result) {
        StringBuilder text = new StringBuilder();
        if (result instanceof ReadResult.Values values) {
            text.append("Values sequence=").append(values.sequence());
            for (byte[] value : values.values()) {
                text.append('\n').append(value == null ? "absent" : HEX.formatHex(value));
            }
        } else if (result instanceof ReadResult.Rows rows) {
            text.append("Rows sequence=")
                    .append(rows.sequence())
                    .append(" hasMore=")
                    .append(rows.hasMore());
            for (ReadResult.Row row : rows.rows()) {
                text.append('\n').append(HEX.formatHex(row.key())).append('=').append(HEX.formatHex(row.value()));
            }
        } else {
            text.append(result);
        }
        return text.toString();
    }
}
