/** What the workers report, which of them can take tasks, and whether an attempt has lost one. */
package io.weir.coordinator.health;
