package io.fenceq.core.access;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.fenceq.core.common.Selectors;
import io.fenceq.core.proto.Caller;
import io.fenceq.protocol.Changes;
import io.fenceq.protocol.Enqueues;
import io.fenceq.protocol.Problems;
import io.fenceq.protocol.SqsQueues;
import io.fenceq.protocol.v1.CompleteTaskRequest;
import io.fenceq.protocol.v1.CreateQueueRequest;
import io.fenceq.protocol.v1.EnqueueTaskRequest;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.Problem;
import io.fenceq.protocol.v1.QueueSettings;
import io.fenceq.protocol.v1.RepairTaskRequest;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Request.OperationCase;
import io.fenceq.protocol.v1.SuccessorAction;
import io.fenceq.protocol.v1.TokenPermissions;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides which requests a principal may make, from the names in them. Only the owner knows the queue of a receipt and
 * the queues of an ordering group, so it checks those against the {@link Caller}.
 */
public final class Permissions {
    private static final int MAX_QUOTED_CHARS = 255;

    private static final ImmutableSet<OperationCase> PREFIX_OPERATIONS = Sets.immutableEnumSet(
            OperationCase.LIST_QUEUES,
            OperationCase.LIST_BACKLOGS,
            OperationCase.LIST_RATE_LIMITS,
            OperationCase.SEARCH_TASKS);

    private Permissions() {}

    /** Returns why {@code principal} may not make {@code request}, which need not be valid, or null if it may. */
    public static @Nullable Problem findProblem(Principal principal, Request request) {
        if (principal.isAnonymous()) return null;
        return switch (request.getOperationCase()) {
            case ENQUEUE_TASK -> findTaskProblem(principal, request.getEnqueueTask());
            case ENQUEUE_TASKS ->
                findBatchProblem(principal, request.getEnqueueTasks().getTasksList());
            case LEASE_TASKS ->
                findConsumerProblem(principal, request.getLeaseTasks().getQueuesList());
            case COMPLETE_TASK -> findCompletionProblem(principal, request.getCompleteTask());
            case FAIL_TASK, RELEASE_TASK, EXTEND_LEASE -> findActionProblem(principal, Action.CONSUME);
            // Any action suffices, because producers need the ordering group and workers the lease duration.
            case GET_QUEUE ->
                findReachProblem(principal, "queue", request.getGetQueue().getQueue());
            case GET_TASK ->
                findProblem(
                        principal,
                        request.getGetTask().hasContentDigest() ? Action.PRODUCE : Action.READ,
                        request.getGetTask().getQueue());
            case SEND_SIGNAL ->
                findProblem(principal, Action.PRODUCE, request.getSendSignal().getQueue());
            case GET_TASK_PAYLOAD ->
                findProblem(
                        principal,
                        Action.READ_PAYLOAD,
                        request.getGetTaskPayload().getQueue());
            case LIST_BACKLOGS ->
                request.getListBacklogs().hasQueue()
                        ? findProblem(
                                principal,
                                Action.READ,
                                request.getListBacklogs().getQueue())
                        : findListingProblem(
                                principal, request.getListBacklogs().getPrefix(), "");
            case GET_PERMISSIONS -> null;
            case LIST_TASKS ->
                findProblem(principal, Action.READ, request.getListTasks().getQueue());
            case GET_ORDERING_KEY ->
                findProblem(principal, Action.READ, request.getGetOrderingKey().getQueue());
            case LIST_KEY_HISTORY ->
                findProblem(principal, Action.READ, request.getListKeyHistory().getQueue());
            case LIST_QUEUES ->
                findListingProblem(
                        principal,
                        request.getListQueues().getPrefix(),
                        request.getListQueues().getPageToken());
            case SEARCH_TASKS ->
                findProblem(
                        principal,
                        Action.READ,
                        request.getSearchTasks().hasQueue()
                                ? request.getSearchTasks().getQueue()
                                : Selectors.forPrefix(request.getSearchTasks().getPrefix()));
            case GET_CLUSTER -> findProblem(principal, Action.READ, Principal.ALL_QUEUES);
            case CREATE_QUEUE -> findCreationProblem(principal, request.getCreateQueue());
            case UPDATE_QUEUE ->
                findSettingsProblem(
                        principal,
                        request.getUpdateQueue().getQueue(),
                        request.getUpdateQueue().getSettings(),
                        request.getUpdateQueue().getLabelsMap());
            case GET_GROUP ->
                findReachProblem(principal, "group", request.getGetGroup().getGroup());
            case LIST_EVENTS ->
                findNameProblem(
                        principal, Action.READ, "group", request.getListEvents().getGroup());
            case UPDATE_GROUP ->
                findNameProblem(
                        principal,
                        Action.ADMINISTER,
                        "group",
                        request.getUpdateGroup().getGroup());
            case SET_RATE_LIMIT ->
                findRateLimitProblem(
                        principal, Action.ADMINISTER, request.getSetRateLimit().getRateLimit());
            case DELETE_RATE_LIMIT ->
                findRateLimitProblem(
                        principal,
                        Action.ADMINISTER,
                        request.getDeleteRateLimit().getRateLimit());
            case GET_RATE_LIMIT ->
                findRateLimitProblem(
                        principal, Action.READ, request.getGetRateLimit().getRateLimit());
            case LIST_RATE_LIMITS ->
                findListingProblem(
                        principal,
                        request.getListRateLimits().getPrefix(),
                        request.getListRateLimits().getPageToken());
            case END_REPLAY ->
                findProblem(
                        principal,
                        Action.ADMINISTER,
                        request.getEndReplay().hasQueue()
                                ? request.getEndReplay().getQueue()
                                : Principal.ALL_QUEUES);
            case DELETE_QUEUE ->
                findProblem(
                        principal, Action.ADMINISTER, request.getDeleteQueue().getQueue());
            case UPDATE_ORDERING_KEY ->
                findProblem(
                        principal,
                        Action.ADMINISTER,
                        request.getUpdateOrderingKey().getQueue());
            case REPAIR_TASK -> findRepairProblem(principal, request.getRepairTask());
            case REPAIR_TASKS ->
                findProblem(
                        principal, Action.ADMINISTER, request.getRepairTasks().getQueue());
            case OPERATION_NOT_SET -> null; // Invalid for everyone.
        };
    }

    public static @Nullable Problem findProblem(Principal principal, Action action, String selector) {
        return findNameProblem(principal, action, "queue", selector);
    }

    public static boolean mayProduce(Principal principal, String queue) {
        return principal.isAnonymous() || findProblem(principal, Action.PRODUCE, queue) == null;
    }

    public static boolean mayConsume(Principal principal) {
        return principal.isAnonymous() || findActionProblem(principal, Action.CONSUME) == null;
    }

    public static @Nullable Problem findConsumerProblem(Principal principal, List<String> selectors) {
        for (String selector : selectors) {
            Problem problem = findProblem(principal, Action.CONSUME, selector);
            if (problem != null) return problem;
        }
        return null;
    }

    public static TokenPermissions describePermissions(Principal principal) {
        return TokenPermissions.newBuilder()
                .setName(principal.name())
                .addAllActions(
                        principal.actions().stream().map(Action::toString).toList())
                .addAllQueues(principal.selectors())
                .build();
    }

    public static boolean isOperatorAction(Request request) {
        return switch (request.getOperationCase()) {
            case REPAIR_TASK, REPAIR_TASKS, GET_TASK_PAYLOAD -> true;
            default -> Changes.isChange(request);
        };
    }

    public static boolean isOperatorChange(Request request) {
        return isOperatorAction(request)
                && !request.hasGetTaskPayload()
                && !request.getRepairTasks().getDryRun();
    }

    /** Returns whether the owner needs to know who made {@code request}. */
    public static boolean needsCaller(Principal principal, Request request) {
        if (principal.isAnonymous()) return false;
        return switch (request.getOperationCase()) {
            case ENQUEUE_TASK, ENQUEUE_TASKS -> false;
            case REPAIR_TASK, UPDATE_ORDERING_KEY -> true;
            default -> isRestricted(principal);
        };
    }

    /** Returns whether {@code principal} covers only some queues. */
    public static boolean isRestricted(Principal principal) {
        return !principal.isAnonymous() && !principal.canReach(Principal.ALL_QUEUES);
    }

    /** Returns whether {@code request} can show or change the tasks of any queue in its queue's ordering group. */
    public static boolean spansOrderingGroup(Request request) {
        return switch (request.getOperationCase()) {
            case GET_ORDERING_KEY, UPDATE_ORDERING_KEY, LIST_KEY_HISTORY -> true;
            case REPAIR_TASK -> request.getRepairTask().getSuccessors() == SuccessorAction.CANCEL_SUCCESSORS;
            default -> false;
        };
    }

    /** Limits a listing or a search to the principal's prefix, if the request covers exactly one. */
    public static Request narrowListing(Principal principal, Request request) {
        if (!PREFIX_OPERATIONS.contains(request.getOperationCase())) return request;
        Request.Builder narrowed = request.toBuilder();
        Message.Builder listing = narrowed.getFieldBuilder(Request.getDescriptor()
                .findFieldByNumber(request.getOperationCase().getNumber()));
        FieldDescriptor prefix = listing.getDescriptorForType().findFieldByName("prefix");
        listing.setField(prefix, narrowPrefix(principal, (String) listing.getField(prefix)));
        return narrowed.build();
    }

    /** A result is guarded like a payload. */
    public static Request narrowTaskQuery(Principal principal, Request request) {
        if (principal.actions().contains(Action.READ_PAYLOAD)) return request;
        return request.toBuilder()
                .setGetTask(request.getGetTask().toBuilder().setOmitResult(true))
                .build();
    }

    private static String narrowPrefix(Principal principal, String prefix) {
        if (principal.canReach(Selectors.forPrefix(prefix))) return prefix;
        List<String> selectors = principal.selectors().stream()
                .filter(selector -> selector.startsWith(prefix))
                .toList();
        return selectors.size() == 1 && Selectors.isPrefix(selectors.get(0))
                ? Selectors.getStem(selectors.get(0))
                : prefix;
    }

    private static @Nullable Problem findCompletionProblem(Principal principal, CompleteTaskRequest completion) {
        Problem problem = findActionProblem(principal, Action.CONSUME);
        return problem != null || !completion.hasNextStep()
                ? problem
                : findProblem(
                        principal, Action.PRODUCE, completion.getNextStep().getQueue());
    }

    /** The answer shows whether the predecessor exists, as a duplicate enqueue of it would. */
    private static @Nullable Problem findTaskProblem(Principal principal, EnqueueTaskRequest task) {
        Problem problem = findProblem(principal, Action.PRODUCE, task.getQueue());
        return problem != null || !task.hasAfter()
                ? problem
                : findProblem(principal, Action.PRODUCE, Enqueues.getPredecessorQueue(task));
    }

    /** A correction decides what a worker does, as an enqueue does. */
    private static @Nullable Problem findRepairProblem(Principal principal, RepairTaskRequest repair) {
        Problem problem = findProblem(principal, Action.ADMINISTER, repair.getQueue());
        return problem != null || !repair.hasPayload() ? problem : findActionProblem(principal, Action.PRODUCE);
    }

    private static @Nullable Problem findBatchProblem(Principal principal, List<EnqueueTaskRequest> tasks) {
        for (EnqueueTaskRequest task : tasks) {
            Problem problem = findTaskProblem(principal, task);
            if (problem != null) return problem;
        }
        return null;
    }

    /** A page token is a queue name at which the scan starts, and the next token would be a name beside it. */
    private static @Nullable Problem findListingProblem(Principal principal, String prefix, String pageToken) {
        Problem problem = findProblem(principal, Action.READ, Selectors.forPrefix(prefix));
        if (problem != null
                || principal.canReach(Principal.ALL_QUEUES)
                || pageToken.isEmpty()
                || pageToken.startsWith(prefix)) {
            return problem;
        }
        return createDenial(principal, "may not use a pageToken outside of the listed prefix");
    }

    /** A queue can hold up the ordering keys of its whole group, so the group's name must be within reach too. */
    private static @Nullable Problem findCreationProblem(Principal principal, CreateQueueRequest creation) {
        Problem problem =
                findSettingsProblem(principal, creation.getQueue(), creation.getSettings(), creation.getLabelsMap());
        return problem != null || creation.getOrderingGroup().isEmpty()
                ? problem
                : findReachProblem(principal, "orderingGroup", creation.getOrderingGroup());
    }

    /** A queue can use up a shared rate limit, so the limit's name must be within reach too. */
    private static @Nullable Problem findSettingsProblem(
            Principal principal, String queue, QueueSettings settings, Map<String, String> labels) {
        Problem problem = findProblem(principal, Action.ADMINISTER, queue);
        if (problem == null) problem = findRedriveProblem(principal, labels);
        return problem != null || settings.getRateLimit().isEmpty()
                ? problem
                : findReachProblem(principal, "rateLimit", settings.getRateLimit());
    }

    /** A redrive policy makes other tokens' receives enqueue into its target, so every queue that it names must be within reach. */
    private static @Nullable Problem findRedriveProblem(Principal principal, Map<String, String> labels) {
        if (principal.canReach(Principal.ALL_QUEUES)) return null;
        List<String> targets = SqsQueues.findRedriveTargets(labels);
        if (targets == null)
            return createDenial(principal, "may not use JSON escapes in the label " + SqsQueues.REDRIVE_POLICY_LABEL);
        for (String target : targets) {
            Problem problem = findReachProblem(principal, "queue", target);
            if (problem != null) return problem;
        }
        return null;
    }

    private static @Nullable Problem findRateLimitProblem(Principal principal, Action action, String name) {
        return findNameProblem(principal, action, "rateLimit", name);
    }

    private static @Nullable Problem findNameProblem(Principal principal, Action action, String field, String name) {
        Problem problem = findActionProblem(principal, action);
        return problem != null ? problem : findReachProblem(principal, field, name);
    }

    private static @Nullable Problem findActionProblem(Principal principal, Action action) {
        return principal.actions().contains(action)
                ? null
                : createDenial(principal, "lacks action=" + action + "; it has " + principal.actions());
    }

    private static @Nullable Problem findReachProblem(Principal principal, String field, String selector) {
        return principal.canReach(selector)
                ? null
                : createDenial(
                        principal,
                        "does not cover " + field + "=" + Ascii.truncate(selector, MAX_QUOTED_CHARS, "...")
                                + "; it covers "
                                + Ascii.truncate(principal.selectors().toString(), MAX_QUOTED_CHARS, "..."));
    }

    private static Problem createDenial(Principal principal, String reason) {
        return Problems.create(ErrorCode.PERMISSION_DENIED, "token " + principal.name() + " " + reason);
    }
}
