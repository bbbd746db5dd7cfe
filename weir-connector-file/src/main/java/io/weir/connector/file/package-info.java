/** A source and an exactly-once sink for CSV and JSON Lines files. */
package io.weir.connector.file;
