/** An exactly-once sink that appends or upserts rows in a PostgreSQL table. */
package io.weir.connector.postgres;
