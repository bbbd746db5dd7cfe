/**
 * The interface between a task and its operator, the stateless stages, and the helpers that all
 * operators share.
 */
package io.weir.runtime.operator;
