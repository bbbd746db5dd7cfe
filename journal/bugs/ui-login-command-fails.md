# The login page's command failed

**Found by** an independent test of the web UI in Chromium (a model).

**Symptom.** `weir ui --token` exited with code 1.

**Cause.** It lacked `--directory`.

**Fix.** The page names the option.

**Test.** `BrowserTest.namesTheDirectoryInTheLoginCommand`.

**Cost.** None.
