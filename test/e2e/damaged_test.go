package e2e

import (
	"bytes"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"splay/internal/base/auth"
	"splay/internal/daemon/datagram"
)

// stoppedNode returns a cluster whose node n has had a lease and been stopped, and the text of that node's record.
func stoppedNode(t *testing.T) (f *five, record []byte) {
	t.Helper()
	f = newFive(t, 1)
	f.write("enrol.token", regexp.MustCompile(`splay1\.\S+`).FindString(f.run("token create nodes --role enrol")))
	f.write("n.yaml", fmt.Sprintf(`{controllers: ["%s"], ca_file: splay/ca.pem, token_file: enrol.token, name: n, data_dir: n, mode: schedule,
listen: "127.0.0.1:%d", hook: "@%s", same_user: true, simulate: true}`, f.addresses[0], freePort(t), filepath.Base(filepath.Dir(f.dir))))
	agent := f.start("agent --config n.yaml")
	f.shows("grants --strict n", " kW")
	agent.stop()
	return f, must(os.ReadFile(filepath.Join(f.dir, "n", "node.json")))
}

func TestANodeMendsItsDamagedKey(t *testing.T) {
	f, text := stoppedNode(t)
	var record struct{ Credential auth.NodeCredential }
	if err := json.Unmarshal(text, &record); err != nil {
		t.Fatal(err)
	}
	sound := must(json.Marshal(record.Credential.Key))
	record.Credential.Key[3] ^= 1
	f.write("n/node.json", string(bytes.Replace(text, sound, must(json.Marshal(record.Credential.Key)), 1)))
	agent := f.start("agent --config n.yaml")
	f.eventually("it names the damage", func() bool { return strings.Contains(agent.output(), "key in node.json is damaged") })
	f.shows("grants --strict n", " kW")
}

func TestANodeNamesADamagedVersionOfTheMembership(t *testing.T) {
	f, text := stoppedNode(t)
	var record map[string]json.RawMessage
	var roster datagram.Roster
	if err := json.Unmarshal(text, &record); err != nil {
		t.Fatal(err)
	}
	if err := json.Unmarshal(record["controllers"], &roster); err != nil {
		t.Fatal(err)
	}
	roster.Edition.Version += 1 << 20
	record["controllers"] = must(json.Marshal(roster))
	f.write("n/node.json", string(must(json.Marshal(record))))

	agent := f.start("agent --config n.yaml")
	f.eventually("it names the damage", func() bool { return strings.Contains(agent.output(), "version in its node.json is damaged") })
}

// damageKey gives controller 3 a copy of the key with one wrong bit in the secret that signs. An earlier release's has no checksum.
func (f *five) damageKey(ofEarlierRelease bool) {
	f.copyDir("damaged", "splay")
	var damaged []byte
	for block, rest := pem.Decode(must(os.ReadFile(filepath.Join(f.dir, "splay", auth.KeyFile)))); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == "SPLAY CLUSTER SECRET V1" {
			block.Bytes[3] ^= 1
		}
		if !ofEarlierRelease || !strings.Contains(block.Type, "CHECKSUM") {
			damaged = append(damaged, pem.EncodeToMemory(block)...)
		}
	}
	f.write(filepath.Join("damaged", auth.KeyFile), string(damaged))
	f.write("c3.yaml", strings.Replace(string(must(os.ReadFile(filepath.Join(f.dir, "c3.yaml")))), "credentials: splay", "credentials: damaged", 1))
}

func TestAControllerRefusesADamagedKey(t *testing.T) {
	f := newFive(t, 3)
	f.awaitVoters(3)
	f.kill(3)
	f.damageKey(false)
	if output, code := f.try("controller --config c3.yaml"); code == 0 || !strings.Contains(output, "it is damaged") {
		t.Errorf("exit code %d\n%s", code, output)
	}
}

// Only a key that an earlier release has rotated can be damaged and still be read.
func TestAControllerWithADamagedKeyDoesNotBlameTheNetwork(t *testing.T) {
	f := newFive(t, 3)
	f.awaitVoters(3)
	f.run("key add splay")
	for _, step := range []string{"key use splay", "key drop splay --force"} {
		f.eventually(step, func() bool { _, code := f.try(step); return code == 0 })
	}
	f.kill(3)
	f.damageKey(true)
	if err := os.RemoveAll(filepath.Join(f.dir, "c3", "rotation.json")); err != nil { // which knows the key's fingerprint
		t.Fatal(err)
	}
	f.boot(3)
	f.eventually("it names its key", func() bool { return strings.Contains(f.running[3].output(), "cluster.key or theirs is damaged") })
}

// A running agent saves node.json every few seconds, so advice to delete that file must say to stop the agent first.
func TestARemovedNodeEnrolsAgainAsItsAgentAdvises(t *testing.T) {
	f, _ := stoppedNode(t)
	f.run("nodes remove n --powered-off")
	agent := f.start("agent --config n.yaml")
	f.eventually("it advises", func() bool { return strings.Contains(agent.output(), "stop its agent, delete its node.json") })
	agent.stop()
	if err := os.Remove(filepath.Join(f.dir, "n", "node.json")); err != nil {
		t.Fatal(err)
	}
	f.start("agent --config n.yaml")
	f.shows("nodes --node n", "ready")
}
