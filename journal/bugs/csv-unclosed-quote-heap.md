# One unclosed CSV quote exhausted the heap

- **Found by** an independent test of the connectors (a model).
- **How it showed.** A file of 15 MiB ended each worker of 512 MiB in turn. A file of 20 MiB failed every attempt.
- **Cause.** The reader doubled its block in search of the closing quote, and then held the cells of all its rows at once.
- **Fix.** `QuoteSearch` scans for the row's end in steps and retains no text. Only a well-formed row is then read whole, and alone. Otherwise its first line is a reject. A well-formed row above 16 MiB still fails the job, so that its lines do not become records.
- **Test.** `UnclosedQuoteTest.rejectsOneLineAndHoldsOneBlockAtATime`; `searchesByTheRulesOfTheParser` compares the search with the parser.
- **Cost.** The quoting rules exist twice, since Commons CSV cannot skip a value without buffering it.
