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
)

func TestANodeMendsItsDamagedKey(t *testing.T) {
	f := newFive(t, 1)
	f.write("enrol.token", regexp.MustCompile(`splay1\.\S+`).FindString(f.run("token create nodes --role enrol")))
	f.write("n.yaml", fmt.Sprintf(`{controllers: ["%s"], ca_file: splay/ca.pem, token_file: enrol.token, name: n, data_dir: n, mode: schedule,
listen: "127.0.0.1:%d", hook: "@%s", same_user: true, simulate: true}`, f.addresses[0], freePort(t), filepath.Base(filepath.Dir(f.dir))))
	agent := f.start("agent --config n.yaml")
	f.shows("grants --strict n", " kW")
	agent.stop()

	text := must(os.ReadFile(filepath.Join(f.dir, "n", "node.json")))
	var record struct{ Credential auth.NodeCredential }
	if err := json.Unmarshal(text, &record); err != nil {
		t.Fatal(err)
	}
	sound := must(json.Marshal(record.Credential.Key))
	record.Credential.Key[3] ^= 1
	f.write("n/node.json", string(bytes.Replace(text, sound, must(json.Marshal(record.Credential.Key)), 1)))
	agent = f.start("agent --config n.yaml")
	f.eventually("it names the damage", func() bool { return strings.Contains(agent.output(), "key in node.json is damaged") })
	f.shows("grants --strict n", " kW")
}

func TestAControllerWithADamagedKeyDoesNotBlameTheNetwork(t *testing.T) {
	f := newFive(t, 3)
	f.awaitVoters(3)
	f.kill(3)
	f.copyDir("damaged", "splay")
	var damaged []byte
	for rest := must(os.ReadFile(filepath.Join(f.dir, "splay", auth.KeyFile))); ; {
		var block *pem.Block
		block, rest = pem.Decode(rest)
		if block == nil {
			break
		}
		if len(block.Bytes) == len(auth.Key{}) {
			block.Bytes[3] ^= 1
		}
		damaged = append(damaged, pem.EncodeToMemory(block)...)
	}
	f.write(filepath.Join("damaged", auth.KeyFile), string(damaged))
	f.write("c3.yaml", strings.Replace(string(must(os.ReadFile(filepath.Join(f.dir, "c3.yaml")))), "credentials: splay", "credentials: damaged", 1))
	f.boot(3)
	f.eventually("it names its key", func() bool { return strings.Contains(f.running[3].output(), "cluster.key or theirs is damaged") })
}
