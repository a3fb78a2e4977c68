package io.fenceq.broker.http;

/** What the caller of an exchange has proved. Each class has its own {@link ConnectionBudget}. */
public enum CallerClass {
    /** It has presented no valid token, or uses a service that needs none. */
    UNAUTHENTICATED,

    /** It has named a valid token, but its signature covers a body that has not arrived yet. */
    UNVERIFIED,

    /** It has presented a valid token, or calls the API of a broker that has no tokens. */
    AUTHENTICATED
}
