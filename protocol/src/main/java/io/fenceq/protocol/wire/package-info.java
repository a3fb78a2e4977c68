/** Reads and writes the Protobuf encoding in place, for the messages that every task needs. */
package io.fenceq.protocol.wire;
