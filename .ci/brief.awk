# Shortens the output of `go test -v` to the tests that failed or were skipped, and each package's result.
# A test's own lines come after the logs of its daemons, so that the cause of a failure is printed last.

/^=== (RUN|PAUSE|CONT|NAME) / {
	test = $3
	next
}

/^ *--- (PASS|FAIL|SKIP): / {
	if ($2 != "PASS:")
		printf "%s%s%s\n", logs[$3], own[$3], $0
	delete logs[$3]
	delete own[$3]
	test = ""
	next
}

/^(panic: |fatal error: |FAIL|ok  )/ { test = "" }
/^PASS$/ { next }

test == "" { print; next }
/^    / { own[test] = own[test] $0 "\n"; next }
{ logs[test] = logs[test] $0 "\n" }

# These tests never ended, since their program crashed or ran out of time.
END {
	for (test in logs)
		printf "%s printed:\n%s", test, logs[test]
	for (test in own)
		printf "%s said:\n%s", test, own[test]
}
