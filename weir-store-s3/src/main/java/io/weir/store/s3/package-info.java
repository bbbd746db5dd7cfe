/** The object store on S3 and compatible servers. */
package io.weir.store.s3;
