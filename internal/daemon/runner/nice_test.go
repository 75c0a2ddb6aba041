package runner

import (
	"os"
	"testing"

	"splay/internal/power/wire"
)

func TestAChildThatIsForkedWhileItsTaskIsRestrainedDoesNotStayNice(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root may lower a niceness")
	}
	const crowding = `taskset -pc $(cut -d' ' -f39 /proc/$$/stat) $$ >/dev/null; was=$(nice)
		for i in $(seq 9); do while :; do :; done & all="$all $!"; done
		until read -r stat </proc/$$/stat; set -- $stat; [ ${19} != $was ]; do :; done
		sleep 600 & kill $all
		until [ $(cut -d' ' -f19 /proc/$!/stat) = $was ]; do sleep 0.05; done`
	newRig(t, shell(crowding), withoutCgroups).expectEnd(wire.TaskDone, 0)
}
