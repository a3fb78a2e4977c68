package io.fenceq.transport;

/**
 * A node, and the host:port at which to look for it. The name identifies the node: an address can lead to another node
 * after a restart, so a {@link Connection} fails unless the node that answers has this name.
 *
 * @param name empty only for {@link #ofAnyNode}
 */
public record Endpoint(String name, String address) {
    /** Returns an endpoint that accepts whichever node answers, for an address that a user has given without a name. */
    public static Endpoint ofAnyNode(String address) {
        return new Endpoint("", address);
    }

    void checkNodeName(String actualName) throws HandshakeException {
        if (!name.isEmpty() && !name.equals(actualName))
            throw new HandshakeException("the address belongs to node " + actualName + ", not " + name);
    }
}
