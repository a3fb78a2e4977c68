package io.fenceq.store.postgres;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.base.Throwables;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DatabaseUrlTest {
    @Test
    void printsLocationWithoutParameters() {
        DatabaseUrl url = DatabaseUrl.parse("jdbc:postgresql://127.0.0.1:1,[::1]:2/tasks?user=a&password=secret");

        assertEquals("jdbc:postgresql://127.0.0.1:1,[::1]:2/tasks", url.toString());
        assertTrue(url.hasPassword());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "requireAuth=!password,!md5",
                "requireAuth=scram-sha-256,%20none",
                "loginTimeout=7.5",
                "protocolVersion=3.2",
                "targetServerType=master",
                "user=team%3Abroker@example",
                "password=a:b;password=c"
            })
    void acceptsValidParameter(String parameter) {
        assertDoesNotThrow(() -> DatabaseUrl.parse("jdbc:postgresql://localhost/tasks?" + parameter));
    }

    @ParameterizedTest
    @ValueSource(strings = {"db1", "localhost,192.0.2.1:5432", "[2001:db8::1]"})
    void requiresTlsChoiceBeyondLoopback(String hosts) {
        String location = "jdbc:postgresql://" + hosts + "/tasks";
        for (String query : List.of("", "?user=a", "?ssl=false")) {
            var failure = assertThrows(IllegalArgumentException.class, () -> DatabaseUrl.parse(location + query));
            assertTrue(failure.getMessage().contains("requires sslmode=verify-full"), failure.getMessage());
        }
        for (String query : List.of("?sslmode=verify-full", "?sslmode=disable", "?ssl=true")) {
            assertEquals(location, DatabaseUrl.parse(location + query).toString());
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "postgres://user:secret@localhost/tasks",
                "jdbc:postgresql://user:secret@localhost/tasks",
                "jdbc:postgresql://localhost?password=secret",
                "jdbc:postgresql://localhost/tasks&password=secret",
                "jdbc:postgresql://localhost/tasks;password=secret",
                "jdbc:postgresql://localhost:99999/tasks?password=secret",
                "jdbc:postgresql://localhost/tasks?password=%secret",
                "jdbc:postgresql://localhost/?dbname=tasks&password=secret",
                "jdbc:postgresql://localhost/tasks?host=secret",
                "jdbc:postgresql://localhost/tasks?service=secret",
                "jdbc:postgresql://localhost/tasks?password=a&secret",
                "jdbc:postgresql://localhost/tasks?sslMode=verify-full",
                "jdbc:postgresql://localhost/tasks?sslmode=verify_full",
                "jdbc:postgresql://localhost/tasks?ssl=yes",
                "jdbc:postgresql://localhost/tasks?connectTimeout=2;password=secret",
                "jdbc:postgresql://localhost/tasks?targetServerType=any",
                "jdbc:postgresql://localhost/tasks?acceptAsynchronousStandbys=yes",
                "jdbc:postgresql://localhost/tasks?user=a?password=secret",
                "jdbc:postgresql://localhost/tasks?user=a;password=secret",
                "jdbc:postgresql://localhost/tasks?user=a%26password%3Dsecret",
                "jdbc:postgresql://localhost/tasks?user=a:secret",
                "jdbc:postgresql://localhost/tasks?user=a;pwd=secret",
                "jdbc:postgresql://localhost/tasks?sslrootcert=ca.pem;password=secret",
                "jdbc:postgresql://localhost/tasks?requireAuth=md5,secret",
                "jdbc:postgresql://localhost/tasks?loginTimeout=7s",
                "jdbc:mysql://localhost/tasks?password=secret"
            })
    void refusesMalformedUrlWithoutQuotingIt(String url) {
        assertTrue(DatabaseUrl.isUrl(url));
        var failure = assertThrows(IllegalArgumentException.class, () -> DatabaseUrl.parse(url));

        assertFalse(Throwables.getStackTraceAsString(failure).contains("secret"));
    }
}
