/** The interfaces of the object store that holds a cluster's durable data. */
package io.weir.api.store;
