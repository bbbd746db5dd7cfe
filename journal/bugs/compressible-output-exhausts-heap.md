# Output that compresses well ends the worker of a Kafka shard

- **Found by** independent testing of 8388b42b.
- **Symptom.** Four closes in a row, with results that were padded with one character, ended default workers without any fault: 600 results of 900 KB each, or 30,000 of 20 KB. On `256m`, 100,000 of 2 KB did. Release 0.4.0 also ended workers of `128m`.
- **Cause.** A write to Kafka is limited in compressed bytes, and its small batches are merged and compressed again. The compressor reserves the uncompressed size, and each new batch kept that array until the write had been sent.
- **Fix.** `BatchRepacker` copies the compressed bytes out of the array.
- **Test.** `BatchRepackerTest.retainsOnlyTheCompressedBytes`.
- **Cost.** One further copy of each batch that is merged or split, which was not timed. Other batches pass unread, as before.
