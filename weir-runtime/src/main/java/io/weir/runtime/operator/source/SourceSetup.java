package io.weir.runtime.operator.source;

import io.weir.api.graph.Operation;
import io.weir.runtime.operator.Emitter;
import io.weir.runtime.operator.OperatorContext;
import io.weir.runtime.plan.SourceRules;
import java.util.function.Consumer;

/**
 * What a source operator is built from.
 *
 * @param deletionOutput takes the decoded key of a tombstone
 */
public record SourceSetup(
    OperatorContext context,
    Operation.Read<Object> read,
    SourceRules rules,
    Emitter.Targets targets,
    Consumer<Object> deletionOutput) {}
