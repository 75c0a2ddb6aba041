# shellcheck shell=bash
# What the scripts of this folder share. Each of them runs from the repository's root.
set -euo pipefail
cd "$(dirname "$0")/.."

export CGO_CFLAGS="-O2 -Wno-deprecated-declarations" # go-nvml wraps every call, old ones too
cache=${XDG_CACHE_HOME:-$HOME/.cache}/splay
mkdir -p "$cache"
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
chmod 755 "$work" # for jobs that run under another id

# How many tests may run in real time beside each other.
# shellcheck disable=SC2034 # the scripts that read this file use it
at_once=$((($(nproc) + 7) / 8))

steps=100 # so that the logs' names sort in order
running=()

# step starts a command beside the others. It counts as failed until it has passed.
step() {
	local log=$work/$((++steps)) began=$SECONDS
	echo "--- ${*//$work\//}" >"$log.failed"
	# shellcheck disable=SC2094 # the file is only renamed
	{
		trap - INT QUIT # which the shell ignores in the background
		"$@"
		echo "($((SECONDS - began)) s)"
		mv "$log.failed" "$log.passed"
	} >>"$log.failed" 2>&1 &
	running+=("$log")
}

# lane NUMBER begins a step that has steps of its own, and numbers their logs from there.
lane() { steps=$1 running=(); }

# finish waits for the steps, and prints the output of those that passed.
finish() {
	local log
	wait
	for log in "${running[@]}"; do
		[ ! -e "$log.passed" ] || cat "$log.passed"
	done
	running=()
}

# verdict finishes, and prints the output of the steps that failed. It ends with what their tests said last.
verdict() {
	finish
	compgen -G "$work/*.failed" >/dev/null || return 0
	cat "$work"/*.failed
	if grep -q '^--- FAIL' "$work"/*.failed; then
		echo "=== In short:"
		grep -hE '^(    |--- FAIL|panic: )' "$work"/*.failed | cut -c1-300 | tail -n 12
	fi
	return 1
}

# live AT_ONCE PROGRAM PATTERN [FLAG...] runs some of the tests in a build of test/e2e, so many at once.
# Each has a network of its own. Their files are in memory, or in the folder that $files names.
live() {
	local most=$1 program=$2 tests
	tests=$("$program" -test.list '^Test' | grep -P "$3") || step false "no test of $program matches $3"
	tests=$(awk '{ print !/AsFastAs/, $0 }' <<<"$tests" | sort -sk1,1 | cut -d' ' -f2) # the longest first
	shift 3
	for test in $tests; do
		while (($(jobs -rp | wc -l) >= most)); do
			sleep 0.2
		done
		step isolated "$program" -test.run "^$test\$" "$@"
	done
}

# isolated runs a test, and holds its own lines back until the logs of its daemons have been printed.
isolated() {
	env -C test/e2e ../../tools/isolated env ${files:+"TMPDIR=$files"} "$@" -test.v -test.timeout 12m 2>&1 |
		awk '/^    / { held = held $0 "\n"; next } /^--- / { printf "%s", held; held = "" } { print } END { printf "%s", held }'
}

# debian PROGRAM PACKAGE... installs packages unless the program is there. apt does one thing at a time.
debian() {
	command -v "$1" >/dev/null || flock "$cache/apt.lock" sh -ec 'apt-get update -qq; apt-get install -qq --no-install-recommends "$@"' "$@"
}

# conda PREFIX PROGRAM PACKAGE... installs packages from conda-forge unless the program is there.
conda() {
	[ -x "$1/bin/$2" ] || flock "$cache/conda.lock" micromamba create --yes --quiet --prefix "$1" --channel conda-forge "${@:3}"
}
