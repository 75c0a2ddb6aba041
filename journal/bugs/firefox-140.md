# The dashboard's tests failed in Firefox 140

**Found by** a run of CI on a machine that had Debian's Firefox 140.10 already. Every test failed on a console error, "Permission denied to access property length". They passed in Firefox 153.

**The cause** was the tests' own script, which is loaded before each page to report breaches of its policy. Firefox 140 fails to call such a script in the page's own realm. The dashboard was not at fault.

**The fix** runs that script in a sandbox. All the tests pass in both versions, and a planted inline style still fails a test in both.
