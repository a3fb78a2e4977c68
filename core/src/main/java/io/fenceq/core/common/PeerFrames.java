package io.fenceq.core.common;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.fenceq.core.proto.GatewayFrame;
import io.fenceq.core.proto.HandOut;
import io.fenceq.core.proto.OwnerFrame;
import io.fenceq.core.proto.ShardRequest;
import io.fenceq.core.proto.ShardResponse;
import io.fenceq.protocol.wire.FieldReader;
import io.fenceq.protocol.wire.FieldWriter;
import java.util.ArrayList;
import java.util.List;

/** Converts the encoded fields of the frames between gateways and owners to and from generated messages. */
public final class PeerFrames {
    private PeerFrames() {}

    public static List<ShardRequest> parseRequests(GatewayFrame frame) {
        return parseMessages(frame.getRequests(), ShardRequest.parser());
    }

    public static List<ShardResponse> parseResponses(OwnerFrame frame) {
        return parseMessages(frame.getResponses(), ShardResponse.parser());
    }

    public static List<HandOut> parseHandOuts(OwnerFrame frame) {
        return parseMessages(frame.getHandOuts(), HandOut.parser());
    }

    public static ByteString encodeMessage(MessageLite message) {
        var writer = new FieldWriter();
        writer.writeDelimitedMessage(message);
        return writer.toByteString();
    }

    private static <M> List<M> parseMessages(ByteString encoded, Parser<M> parser) {
        List<M> messages = new ArrayList<>();
        for (var reader = new FieldReader(encoded.toByteArray(), 0, encoded.size()); reader.hasRemaining(); ) {
            int outerEndOffset = reader.enterDelimitedMessage();
            messages.add(reader.parseFrom(reader.getPosition(), parser));
            reader.exitMessage(outerEndOffset);
        }
        return messages;
    }
}
