# Concatenated CSV files with different column orders were read with swapped columns

- **Found by** an independent test of the connectors (a model), from reading the code.
- **How it showed.** The second header was one reject, and the rows after it were accepted with their values in other components.
- **Cause.** Only an identical row counted as a further header.
- **Fix.** A row that names all required columns, at least two, and any of them in another position fails the job at its line, after the rows before it. The unread part of the file can then be moved to a file of its own.
- **Rejected.** Following the new header would need the layout in each stored position.
- **Test.** `AmbiguousCsvTest.failsAtAFurtherHeaderWithOtherPositions`.
- **Cost.** A record whose values are the names of all required columns, in other positions, stops the job too, until one of those values is changed. [A record with a number is exempt.](csv-row-naming-columns-stops-job.md)
