package io.weir.connector.kafka.source;

import io.weir.api.connector.ConnectorContext;
import io.weir.connector.kafka.client.BrokerClient;
import io.weir.connector.kafka.client.PendingRequest;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.message.ConsumerGroupDescribeRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ConsumerGroupDescribeRequest;
import org.apache.kafka.common.requests.ConsumerGroupDescribeResponse;
import org.apache.kafka.common.requests.ConsumerGroupHeartbeatRequest;
import org.apache.kafka.common.requests.ConsumerGroupHeartbeatResponse;

/**
 * Makes an {@link OffsetCommitter} a member of its group, so that a later attempt can have Kafka
 * refuse its commits. A member subscribes to nothing, and in the consumer protocol of Kafka 4.0 it
 * joins without waiting for the others. With an older broker, commits come from outside the group.
 */
final class GroupMembership {
  private static final Pattern MEMBER_ID = Pattern.compile("weir-(\\d{1,18})-(\\d{1,9})-.*");

  /** Required, although a member has no partition to revoke. */
  private static final int REBALANCE_TIMEOUT_MILLIS = 300_000;

  private final String group;
  private final ConnectorContext context;
  private String memberId;
  private int memberEpoch = ConsumerGroupHeartbeatRequest.JOIN_GROUP_MEMBER_EPOCH;
  private boolean joined;
  private boolean commitUnanswered;

  GroupMembership(String group, ConnectorContext context) {
    this.group = group;
    this.context = context;
    memberId = createMemberId();
  }

  /**
   * Returns true if the groups of {@code writer} are a job sequence and an attempt before this one.
   */
  boolean isEarlierAttempt(Matcher writer) {
    long jobSequence = Long.parseLong(writer.group(1));
    return jobSequence < context.jobSequence()
        || (jobSequence == context.jobSequence()
            && Integer.parseInt(writer.group(2)) < context.attempt());
  }

  boolean hasJoined() {
    return joined;
  }

  /** Returns the request that joins the group, or renews the membership. */
  ConsumerGroupHeartbeatRequest.Builder createHeartbeat() {
    return new ConsumerGroupHeartbeatRequest.Builder(
        new ConsumerGroupHeartbeatRequestData()
            .setGroupId(group)
            .setMemberId(memberId)
            .setMemberEpoch(memberEpoch)
            .setRebalanceTimeoutMs(REBALANCE_TIMEOUT_MILLIS)
            .setSubscribedTopicNames(List.of())
            .setTopicPartitions(List.of()));
  }

  /** Returns false if the membership has ended, so that another heartbeat must join again. */
  boolean acceptHeartbeat(PendingRequest outcome) throws IOException {
    ConsumerGroupHeartbeatResponseData response;
    try {
      response = outcome.<ConsumerGroupHeartbeatResponse>getResponse().data();
    } catch (UnsupportedVersionException _) {
      response =
          new ConsumerGroupHeartbeatResponseData().setErrorCode(Errors.UNSUPPORTED_VERSION.code());
    }
    Errors error = Errors.forCode(response.errorCode());
    if (error == Errors.UNSUPPORTED_VERSION) {
      resetMembership();
      return true;
    }
    if (joined && (error == Errors.UNKNOWN_MEMBER_ID || error == Errors.FENCED_MEMBER_EPOCH)) {
      resetMembership();
      return false;
    }
    BrokerClient.checkError(response.errorCode(), "join group=" + group);
    memberEpoch = response.memberEpoch();
    joined = true;
    return true;
  }

  /** Returns true if Kafka may still apply a commit of this member that got no response. */
  boolean hasUnansweredCommit() {
    return commitUnanswered;
  }

  /** Call it once Kafka has answered the last commit, or has removed this member. */
  void markCommitResolved() {
    commitUnanswered = false;
  }

  OffsetCommitRequestData createCommit() {
    commitUnanswered = joined;
    var commit = new OffsetCommitRequestData().setGroupId(group);
    return joined ? commit.setMemberId(memberId).setGenerationIdOrMemberEpoch(memberEpoch) : commit;
  }

  ConsumerGroupDescribeRequest.Builder createMemberQuery() {
    return new ConsumerGroupDescribeRequest.Builder(
        new ConsumerGroupDescribeRequestData().setGroupIds(List.of(group)));
  }

  /** Regions count their attempts separately, so this can include running members, which rejoin. */
  List<String> listEarlierMemberIds(ConsumerGroupDescribeResponse response) throws IOException {
    return matchMemberIds(response).filter(this::isEarlierAttempt).map(Matcher::group).toList();
  }

  boolean hasLaterJob(ConsumerGroupDescribeResponse response) throws IOException {
    return matchMemberIds(response)
        .anyMatch(writer -> Long.parseLong(writer.group(1)) > context.jobSequence());
  }

  private Stream<Matcher> matchMemberIds(ConsumerGroupDescribeResponse response)
      throws IOException {
    var description = response.data().groups().getFirst();
    BrokerClient.checkError(description.errorCode(), "describe group=" + group);
    return description.members().stream()
        .map(member -> MEMBER_ID.matcher(member.memberId()))
        .filter(Matcher::matches);
  }

  ConsumerGroupHeartbeatRequest.Builder createRemoval(String id) {
    return new ConsumerGroupHeartbeatRequest.Builder(
        new ConsumerGroupHeartbeatRequestData()
            .setGroupId(group)
            .setMemberId(id)
            .setMemberEpoch(ConsumerGroupHeartbeatRequest.LEAVE_GROUP_MEMBER_EPOCH));
  }

  ConsumerGroupHeartbeatRequest.Builder createOwnRemoval() {
    return createRemoval(memberId);
  }

  /** A new id keeps a delayed commit of the ended membership invalid. */
  private void resetMembership() {
    memberId = createMemberId();
    memberEpoch = ConsumerGroupHeartbeatRequest.JOIN_GROUP_MEMBER_EPOCH;
    joined = false;
  }

  private String createMemberId() {
    return "weir-" + context.jobSequence() + "-" + context.attempt() + "-" + UUID.randomUUID();
  }
}
