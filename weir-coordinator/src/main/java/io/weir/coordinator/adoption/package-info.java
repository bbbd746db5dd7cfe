/** How a new leader takes over the stored jobs, and fences earlier leaders. */
package io.weir.coordinator.adoption;
