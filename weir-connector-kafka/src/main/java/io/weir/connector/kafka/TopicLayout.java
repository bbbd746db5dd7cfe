package io.weir.connector.kafka;

import java.util.List;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.Uuid;

/**
 * A topic in one metadata response.
 *
 * @param topicId zero if the brokers have no topic ids
 * @param leaders by partition; an empty node if it has none
 * @param leaderEpochs by partition; -1 if unknown
 */
record TopicLayout(Uuid topicId, List<Node> leaders, List<Integer> leaderEpochs) {}
