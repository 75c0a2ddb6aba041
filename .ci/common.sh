# shellcheck shell=bash
# What the scripts of this folder share. Each of them runs from the repository's root.
set -euo pipefail
cd "$(dirname "$0")/.."

export CGO_CFLAGS="-O2 -Wno-deprecated-declarations" # go-nvml wraps every call, old ones too
cache=${XDG_CACHE_HOME:-$HOME/.cache}/splay
mkdir -p "$cache"
work=$(mktemp -d)
chmod 755 "$work" # for jobs that run under another id

# A script first does all that keeps the processors busy, and only then starts its tests in real time, with `live` or `in_turn`.
# Scripts that run side by side share the locks in one folder. Each script holds the lock "busy" until its first test in real time,
# and no such test starts before every script has let go. The other locks are the turns, which bound how many run at once.
export CI_LOCKS=${CI_LOCKS:-$work} CI_BEGAN=${CI_BEGAN:-$EPOCHSECONDS}
exec {busy}>"$CI_LOCKS/busy"
flock --shared "$busy"
trap 'flock --unlock "$busy"; rm -rf "$work"' EXIT
turns=$((($(nproc) * 3 + 7) / 8))

steps=1000 # so that the logs' names sort in order
running=()

# step starts a command beside the others. It counts as failed until it has passed with no unlisted skip.
step() {
	local log=$work/$((++steps))
	local TIMEFORMAT="(began at $((EPOCHSECONDS - CI_BEGAN)) s, took %0R s, and used the processors for %0U + %0S s)"
	echo "--- ${*//$work\//}" >"$log.failed"
	# shellcheck disable=SC2094 # the file is only read and renamed
	{
		trap - INT QUIT # which the shell ignores in the background
		exec {busy}>&-  # a process that the command leaves behind must hold no lock
		time "$@"
		refuse_unlisted_skips "$log.failed"
		mv "$log.failed" "$log.passed"
	} >>"$log.failed" 2>&1 &
	running+=("$log")
}

# refuse_unlisted_skips LOG fails if the log shows a skipped test that neither .ci/skips nor the known issues name.
refuse_unlisted_skips() {
	local skipped test status=0
	skipped=$(sed -nE 's/^ *--- SKIP: (\w+).*/\1/p' "$1" | sort -u)
	for test in $skipped; do
		if ! grep -qx "$test" .ci/skips && ! grep -qF "\`$test\`" docs/reference/known-issues.md; then
			echo "--- FAIL: $test was skipped. Give it what it needs, or say in .ci/skips why it cannot run."
			status=1
		fi
	done
	return $status
}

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

# await_quiet declares that this script's compiling is over, and waits until that of the other scripts is too.
# The disks are then flushed, or the tests' own writes would wait behind the compilers'.
await_quiet() {
	[ -z "${quiet:-}" ] || return 0
	flock --unlock "$busy"
	flock --exclusive "$CI_LOCKS/busy" sync
	quiet=yes
}

# in_turn starts a step that runs in real time, once the machine is quiet and a turn is free.
in_turn() {
	local turn number=0
	await_quiet
	exec {turn}>"$CI_LOCKS/turn-0"
	until flock --nonblock "$turn"; do
		number=$(((number + 1) % turns))
		((number > 0)) || sleep 0.2
		exec {turn}>&-
		exec {turn}>"$CI_LOCKS/turn-$number"
	done
	step real_time "$@"
	exec {turn}>&-
}

# real_time runs the command of in_turn. The step keeps the turn, and the command does not inherit it.
real_time() (
	exec {turn}>&-
	"$@"
)

# live AT_ONCE PROGRAM PATTERN [FLAG...] runs some of the tests in a build of test/e2e, each in its turn, and at most so many at once.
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
		in_turn isolated "$program" -test.run "^$test\$" "$@"
	done
}

# isolated runs a test of test/e2e with a network and process ids of its own.
isolated() {
	env -C test/e2e ../../tools/isolated env ${files:+"TMPDIR=$files"} "$@" -test.v -test.timeout 12m 2>&1 | awk -f .ci/brief.awk
}

# go_test is `go test` for tests in virtual time. It shows the skipped tests, and allows more time on fewer processors.
go_test() {
	local minutes=$((30 + 480 / $(nproc)))
	go test "$@" -v -timeout "${minutes}m" 2>&1 | awk -f .ci/brief.awk
}

# build_tests NAME FLAGS PACKAGE... builds the tests of some packages for package_test. Their paths begin with "splay/".
build_tests() {
	local flags
	read -ra flags <<<"$2"
	go build "${flags[@]}" "${@:3}"
	printf '%s\n' "${@:3}" | xargs -P "$turns" -I {} go test "${flags[@]}" -ldflags -w -c -o "$work/$1/{}.test" {}
}

# package_test NAME PACKAGE [FLAG...] runs what build_tests built, in a network of its own.
# It gets eight processors at most, since some packages start a site or a browser for each one.
package_test() {
	local processors=$(($(nproc) < 8 ? $(nproc) : 8))
	local alone=()
	# The runner's tests use the machine's cgroups and user ids, so two builds of them must not run at once.
	[ "$2" != splay/internal/daemon/runner ] || alone=(flock --close "$CI_LOCKS/runner")
	"${alone[@]}" env -C "${2#splay/}" GOMAXPROCS=$processors unshare --net sh -ec 'ip link set lo up; exec "$@"' sh \
		"$work/$1/$2.test" -test.v -test.paniconexit0 -test.timeout 30m "${@:3}" 2>&1 | awk -f .ci/brief.awk
}

# debian PROGRAM PACKAGE... installs packages unless the program is there. apt does one thing at a time.
debian() {
	command -v "$1" >/dev/null || flock "$cache/apt.lock" sh -ec 'apt-get update -qq; apt-get install -qq --no-install-recommends "$@"' "$@"
}

# conda PREFIX PROGRAM PACKAGE... installs packages from conda-forge unless the program is there.
conda() {
	[ -x "$1/bin/$2" ] || flock "$cache/conda.lock" micromamba create --yes --quiet --prefix "$1" --channel conda-forge "${@:3}"
}
