# Figures broke across lines in a narrow window

**Found by** an independent test of the web UI in Chromium (a model).

**Symptom.** At 640 px, `554.8 kB` became `554.` and `8 kB`.

**Cause.** Every table cell could wrap anywhere.

**Fix.** Only free text wraps, and a table of figures scrolls.

**Test.** `BrowserTest.keepsEachFigureOnOneLineInANarrowWindow`.

**Cost.** None.
