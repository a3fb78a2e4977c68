package io.fenceq.core.owner;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.fenceq.core.owner.TurnOrder.Choice;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares random operations with a list that is searched from its start. */
class TurnOrderTest {
    private static final class Element {
        int priority;
        long readyNanos = TurnOrder.NO_AGE;
        boolean isSuspended;
    }

    private long nowNanos;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 5, 40})
    void choosesLikeTheModel(int elementCount) {
        var random = new Random(elementCount);
        var order = new TurnOrder<Element>(() -> nowNanos);
        List<Element> elements = IntStream.range(0, elementCount)
                .mapToObj(index -> new Element())
                .toList();
        List<Element> model = new ArrayList<>();
        for (int step = 0; step < 20_000; step++) {
            nowNanos += random.nextInt(3);
            Element element = elements.get(random.nextInt(elementCount));
            switch (random.nextInt(6)) {
                case 0, 1 -> {
                    int priority = random.nextInt(4);
                    assertEquals(findNext(model, Choice.ofPriority(priority)).isEmpty(), order.add(element, priority));
                    if (!model.contains(element)) {
                        element.readyNanos = TurnOrder.NO_AGE;
                        model.add(element);
                    }
                    element.priority = priority;
                    element.isSuspended = false;
                }
                case 2 -> {
                    order.suspend(element);
                    element.isSuspended = true;
                }
                case 3 -> {
                    order.remove(element);
                    model.remove(element);
                }
                default -> {
                    element.readyNanos = random.nextBoolean() ? TurnOrder.NO_AGE : random.nextLong();
                    order.recordTurn(element, element.readyNanos);
                    if (model.remove(element)) model.add(element);
                }
            }
            int minPriority = random.nextInt(4);
            var choice = new Choice(minPriority, random.nextInt(minPriority, 4), random.nextBoolean());
            assertEquals(findNext(model, choice), Optional.ofNullable(order.findNext(choice)), "step=" + step);
        }
    }

    private static Optional<Element> findNext(List<Element> model, Choice choice) {
        return model.stream()
                .filter(element -> !element.isSuspended
                        && element.priority >= choice.minPriority()
                        && element.priority <= choice.maxPriority())
                .min(Comparator.comparingLong(element -> choice.isByAge() ? element.readyNanos : 0));
    }
}
