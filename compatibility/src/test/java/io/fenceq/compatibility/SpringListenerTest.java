package io.fenceq.compatibility;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.awspring.cloud.sqs.annotation.SqsListener;
import io.awspring.cloud.sqs.config.SqsBootstrapConfiguration;
import io.awspring.cloud.sqs.config.SqsMessageListenerContainerFactory;
import io.awspring.cloud.sqs.operations.SqsTemplate;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.springframework.context.annotation.AnnotationConfigApplicationContext;
import org.springframework.context.annotation.Import;
import software.amazon.awssdk.services.sqs.SqsAsyncClient;

class SpringListenerTest extends SqsTestBase {
    private static final String QUEUE = "payments.fifo";

    public record Payment(String account, int number) {}

    @Import(SqsBootstrapConfiguration.class)
    static final class PaymentListener {
        final List<Payment> payments = new CopyOnWriteArrayList<>();
        final AtomicBoolean hasFailed = new AtomicBoolean();

        @SqsListener(value = QUEUE, messageVisibilitySeconds = "3", pollTimeoutSeconds = "1")
        void handlePayment(Payment payment) {
            if (payment.number() == 2 && !hasFailed.getAndSet(true))
                throw new IllegalStateException("injected failure");
            payments.add(payment);
        }
    }

    @Test
    void handlesEachGroupInOrderAndRetriesAFailure() throws Exception {
        List<String> accounts = List.of("a", "b", "c");
        try (SqsAsyncClient client = configureClient(SqsAsyncClient.builder(), cluster, "test", "test")
                        .build();
                var context = new AnnotationConfigApplicationContext()) {
            context.registerBean(
                    "defaultSqsListenerContainerFactory",
                    SqsMessageListenerContainerFactory.class,
                    () -> SqsMessageListenerContainerFactory.builder()
                            .sqsAsyncClient(client)
                            .build());
            context.registerBean(PaymentListener.class);
            context.refresh(); // Creates the queue.

            SqsTemplate template = SqsTemplate.newTemplate(client);
            for (int number = 0; number < 10; number++) {
                for (String account : accounts) {
                    var payment = new Payment(account, number);
                    template.send(options ->
                            options.queue(QUEUE).messageGroupId(account).payload(payment));
                }
            }

            List<Payment> payments = context.getBean(PaymentListener.class).payments;
            TestCluster.waitUntil(() -> payments.stream().distinct().count() == 30);
            TestCluster.waitUntil(() -> getAttributes(QUEUE)
                    .get("ApproximateNumberOfMessagesNotVisible")
                    .equals("0"));
            for (String account : accounts) {
                assertEquals(
                        IntStream.range(0, 10).boxed().toList(),
                        payments.stream()
                                .distinct()
                                .filter(payment -> payment.account().equals(account))
                                .map(Payment::number)
                                .toList());
            }
        }
    }
}
