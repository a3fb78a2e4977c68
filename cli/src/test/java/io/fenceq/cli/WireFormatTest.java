package io.fenceq.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.google.common.collect.Sets;
import com.google.common.reflect.ClassPath;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.fenceq.core.proto.GatewayFrame;
import io.fenceq.core.proto.HandOut;
import io.fenceq.core.proto.OwnerFrame;
import io.fenceq.core.proto.ShardRequest;
import io.fenceq.core.proto.ShardResponse;
import io.fenceq.store.Member;
import io.fenceq.store.Mutations;
import io.fenceq.store.ReadOperation;
import io.fenceq.store.ReadResult;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.WriteResult;
import io.fenceq.store.raft.codec.ReadCodec;
import io.fenceq.store.raft.codec.WriteCodec;
import io.fenceq.store.raft.consensus.ConsensusProto.Position;
import io.fenceq.store.raft.consensus.ConsensusProto.StatusRequest;
import io.fenceq.store.raft.rpc.Members;
import io.fenceq.store.raft.rpc.Messages;
import io.fenceq.transport.Handshake;
import io.fenceq.transport.Purpose;
import io.fenceq.transport.health.HealthReport;
import io.fenceq.transport.health.Signal;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

/**
 * Compares the messages between nodes with the file of the current wire version. A line that has changed or disappeared
 * needs a new version, so that mixed builds refuse each other. A new message type or Protobuf field does not.
 */
class WireFormatTest {
    private static final Path DIRECTORY = Path.of("src/test/wire-formats");

    private final Set<String> lines = new TreeSet<>();
    private int sampleCount;

    @Test
    void encodingsMatchTheWireVersion() throws Exception {
        describeStoreMessages();
        describeRaftMessages();
        describeHealthReport();
        describeMessage(GatewayFrame.getDescriptor());
        describeMessage(OwnerFrame.getDescriptor());
        describeMessage(ShardRequest.getDescriptor());
        describeMessage(ShardResponse.getDescriptor());
        describeMessage(HandOut.getDescriptor());
        Files.write(Path.of("target/wire-format.txt"), lines);

        Path file = DIRECTORY.resolve("version-" + Handshake.WIRE_VERSION + ".txt");
        Set<String> expectedLines = new TreeSet<>(Files.exists(file) ? Files.readAllLines(file) : List.of());
        assertEquals(
                Set.of(),
                Sets.difference(expectedLines, lines),
                "these encodings changed; raise Handshake.WIRE_VERSION, or delete " + file
                        + " if no release has that version");
        assertEquals(
                Set.of(),
                Sets.difference(lines, expectedLines),
                "these encodings are new; copy cli/target/wire-format.txt to cli/" + file);
    }

    private void describeStoreMessages() throws Exception {
        for (Field field : Messages.class.getFields()) {
            if (field.getType() == byte.class) lines.add("Messages." + field.getName() + " " + field.get(null));
        }
        for (Purpose purpose : Purpose.values())
            lines.add("Purpose." + purpose + " " + List.of(Purpose.values()).indexOf(purpose));
        for (var info :
                ClassPath.from(getClass().getClassLoader()).getTopLevelClasses(Messages.class.getPackageName())) {
            for (Method method : info.load().getMethods()) {
                if (method.getName().equals("encode")) {
                    ByteBuf output = Unpooled.buffer();
                    method.invoke(createFirstSample(info.load()), output);
                    lines.add(info.getSimpleName() + " " + ByteBufUtil.hexDump(output));
                }
            }
        }
        describeVariants(WriteOperation.class, WriteCodec::encodeRequest);
        describeVariants(WriteResult.class, WriteCodec::encodeResults);
        describeVariants(ReadOperation.class, ReadCodec::encodeRequest);
        describeVariants(ReadResult.class, ReadCodec::encodeResults);
        lines.add("Members.computeDigest " + Members.computeDigest(createFirstSample(Member.class)));
    }

    private void describeHealthReport() {
        for (Signal signal : Signal.values()) {
            var report = new HealthReport(1, true, false, true, 3.0, 0.5, "zone", Map.of(signal, 2.0));
            lines.add("HealthReport." + signal + " " + ByteBufUtil.hexDump(report.encode(Unpooled.buffer())));
        }
    }

    private <T> void describeVariants(Class<T> sealedType, BiConsumer<List<T>, ByteBuf> encoder) throws Exception {
        for (Class<?> variant : sealedType.getPermittedSubclasses()) {
            ByteBuf output = Unpooled.buffer();
            encoder.accept(List.of(sealedType.cast(createFirstSample(variant))), output);
            lines.add(sealedType.getSimpleName() + "." + variant.getSimpleName() + " " + ByteBufUtil.hexDump(output));
        }
    }

    /** The Raft envelope is not public. */
    private void describeRaftMessages() throws Exception {
        Class<?> envelopeClass = Class.forName("io.fenceq.store.raft.consensus.network.Envelope");
        Field prototypesField = envelopeClass.getDeclaredField("PROTOTYPES");
        prototypesField.setAccessible(true);
        List<?> prototypes = (List<?>) prototypesField.get(null);
        for (int type = 0; type < prototypes.size(); type++) {
            Descriptor descriptor = ((Message) prototypes.get(type)).getDescriptorForType();
            lines.add("Envelope." + descriptor.getName() + " " + type);
            describeMessage(descriptor);
        }
        Method encoder = envelopeClass.getDeclaredMethod("encodeFrame");
        encoder.setAccessible(true);
        ByteBuf frame = (ByteBuf) encoder.invoke(createFirstSample(envelopeClass));
        lines.add("Envelope " + ByteBufUtil.hexDump(frame));
        frame.release();
    }

    private void describeMessage(Descriptor message) {
        for (FieldDescriptor field : message.getFields()) {
            boolean isNew = lines.add(message.getFullName() + " " + field.getNumber() + " " + field.getType()
                    + (field.isRepeated() ? " repeated" : ""));
            if (isNew && field.getType() == FieldDescriptor.Type.MESSAGE) describeMessage(field.getMessageType());
            if (field.getType() == FieldDescriptor.Type.ENUM) describeEnum(field.getEnumType());
        }
    }

    private void describeEnum(EnumDescriptor type) {
        type.getValues().forEach(value -> lines.add(value.getFullName() + " " + value.getNumber()));
    }

    private <T> T createFirstSample(Class<T> type) throws Exception {
        sampleCount = 0;
        return type.cast(createSample(type));
    }

    /** Fills every record component, each with a different value, so that a new or moved field changes the encoding. */
    private Object createSample(Type type) throws Exception {
        int value = ++sampleCount;
        if (type == int.class || type == Integer.class) return value;
        if (type == long.class || type == Long.class) return (long) value;
        if (type == boolean.class) return value % 2 == 0;
        if (type == String.class) return "s" + value;
        if (type == byte[].class) return new byte[] {(byte) value};
        if (type == ByteString.class) return ByteString.copyFrom(new byte[] {(byte) value});
        if (type == Message.class) return StatusRequest.getDefaultInstance();
        if (type == Position.class)
            return Position.newBuilder().setTerm(value).setIndex(++sampleCount).build();
        if (type == Mutations.class) {
            Mutations.Builder mutations = new Mutations.Builder();
            mutations.put(new byte[] {1}, new byte[] {2}, 3);
            mutations.delete(new byte[] {4});
            return mutations.build();
        }
        if (type instanceof ParameterizedType listType)
            return List.of(createSample(listType.getActualTypeArguments()[0]));
        if (((Class<?>) type).isSealed()) return createSample(((Class<?>) type).getPermittedSubclasses()[0]);
        RecordComponent[] components = ((Class<?>) type).getRecordComponents();
        Object[] arguments = new Object[components.length];
        for (int i = 0; i < components.length; i++) arguments[i] = createSample(components[i].getGenericType());
        Constructor<?> constructor = ((Class<?>) type)
                .getDeclaredConstructor(
                        Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
        constructor.setAccessible(true);
        return constructor.newInstance(arguments);
    }
}
