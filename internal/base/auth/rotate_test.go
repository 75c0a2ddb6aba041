package auth

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
)

// stages returns a cluster before two rotations and after each step, as read back from its file.
func stages(t *testing.T) []*Cluster {
	dir := t.TempDir()
	all := []*Cluster{must(Create(dir))}
	for i := range 6 {
		step := []func(*Cluster) (*Cluster, error){func(c *Cluster) (*Cluster, error) { return c.Add() }, (*Cluster).Use, (*Cluster).Drop}[i%3]
		if err := must(step(all[i])).Save(dir); err != nil {
			t.Fatal(err)
		}
		all = append(all, must(Load(dir)))
	}
	return all
}

// connects reports whether both ends accept a connection, and whether the server takes the client for a controller.
func connects(t *testing.T, client, server *tls.Config) (accepted, peer bool) {
	state, err := handshake(t, server, client)
	_, peer = Peer(state)
	return err == nil, err == nil && peer
}

func TestEachStageAcceptsExactlyTheKeysThatItHolds(t *testing.T) {
	all := stages(t)
	// The generations that sign and that are held at each stage.
	signs := []Generation{0, 0, 1, 1, 1, 2, 2}
	oldest, newest := []Generation{0, 0, 0, 1, 1, 1, 2}, []Generation{0, 1, 1, 1, 2, 2, 2}
	for i, from := range all {
		for j, to := range all {
			holds := oldest[j] <= signs[i] && signs[i] <= newest[j]
			server, node := must(to.Controller(1)), must(from.Node(7, 0))
			if _, key, err := to.Recognise(from.Sign(Founder)); (err == nil) != holds || holds && key != signs[i] || !holds && !errors.Is(err, ErrForeign) {
				t.Errorf("a token of stage %d at stage %d: key %d, %v", i, j, key, err)
			}
			if to.Sealed(1, 2, from.Seal(1, 2)) != holds || to.ID() != from.ID() || node.Generation() != signs[i] {
				t.Errorf("the seal, id or node of stage %d at stage %d", i, j)
			}
			if accepted, _ := connects(t, must(Client([]byte(node.CA))), server.APIServer()); accepted != holds {
				t.Errorf("a node of stage %d calls stage %d: %t", i, j, accepted)
			}
			if accepted, _ := connects(t, server.NodeClient(7, 0), must(node.Server())); accepted != holds {
				t.Errorf("stage %d reads the logs of a node of stage %d: %t", j, i, accepted)
			}
			neighbours := i-j <= 1 && j-i <= 1
			if _, peer := connects(t, must(from.Controller(2)).PeerClient(), server.APIServer()); peer && !holds || !peer && neighbours {
				t.Errorf("a controller of stage %d joins stage %d: %t", i, j, peer)
			}
		}
	}
}

func TestAConnectionOfTheOldKeyIsNotTrustedOnceThatIsDropped(t *testing.T) {
	all := stages(t)
	leaf := must(x509.ParseCertificate(must(all[0].Controller(1)).certificates[0].Certificate[0]))
	for stage, want := range []bool{true, true, true, false} {
		if Trusts(must(all[stage].Controller(2)).APIServer(), &tls.ConnectionState{PeerCertificates: []*x509.Certificate{leaf}}) != want {
			t.Errorf("at stage %d it is not %t", stage, want)
		}
	}
}

// A controller may read the file while it is being copied.
func TestAKeyFileThatIsCutShortIsNoKey(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, KeyFile)
	if err := must(must(New()).Add()).Save(dir); err != nil {
		t.Fatal(err)
	}
	for size := len(must(os.ReadFile(path))) - 2; size >= 0; size -= 7 {
		if _, err := Load(must(dir, os.Truncate(path, int64(size)))); err == nil {
			t.Fatalf("its first %d bytes were taken for a key", size)
		}
	}
}

func TestARotationRenewsOnlyTheFoundersToken(t *testing.T) {
	dir := t.TempDir()
	first, path := must(Create(dir)), filepath.Join(dir, TokenFile)
	next, own := must(must(first.Add()).Use()), first.Sign(NewClaims(Operator, "ada"))
	for before, want := range map[string]string{first.Sign(Founder): next.Sign(Founder) + "\n", own: own} {
		if err := errors.Join(WriteSecret(path, []byte(before)), next.Save(dir)); err != nil || string(must(os.ReadFile(path))) != want {
			t.Errorf("%v: the wrong token is in the file", err)
		}
	}
}

func rotated(c *Cluster, hosts ...string) *Cluster {
	return must(must(must(c.Add(hosts...)).Use()).Drop())
}

func TestTheLatestKeyOpensEveryEarlierSealedBackup(t *testing.T) {
	first, dir := must(New()), t.TempDir()
	second := rotated(first)
	if err := rotated(second).Save(dir); err != nil {
		t.Fatal(err)
	}
	third := must(Load(dir))
	for i, sealer := range []*Cluster{first, second, third} {
		if opened, err := third.OpenBackup(sealer.SealBackup([]byte("jobs"))); err != nil || string(opened) != "jobs" {
			t.Errorf("the backup of key %d opens as %q, %v", i, opened, err)
		}
	}
	if _, err := second.OpenBackup(third.SealBackup([]byte("jobs"))); err == nil {
		t.Error("a dropped key opens a later backup")
	}
}

func TestANewAuthorityVouchesForTheSameHostsAndNoOthers(t *testing.T) {
	next := rotated(must(New("c1.example", "192.0.2.1")), "c2.example")
	for host, want := range map[string]bool{"c1.example": true, "192.0.2.1": true, "c2.example": true, "bank.example": false, "192.0.2.2": false} {
		if next.vouchesFor(host, must(parseRoots(next.CA()))) != want {
			t.Errorf("%s: want %t", host, want)
		}
	}
}

func TestARotationKeepsTheFirstTokensEra(t *testing.T) {
	dir := t.TempDir()
	first, path := must(Create(dir)), filepath.Join(dir, TokenFile)
	inUse := must(must(first.Add()).Use())
	if err := errors.Join(WriteSecret(path, []byte(first.Sign(FounderOf(7)))), inUse.Save(dir)); err != nil {
		t.Fatal(err)
	}
	claims, err := must(inUse.Drop()).Verify(strings.TrimSpace(string(must(os.ReadFile(path)))))
	if err != nil || !reflect.DeepEqual(claims, FounderOf(7)) {
		t.Errorf("the renewed token claims %+v, %v", claims, err)
	}
}

func TestAKeyFileThatIsOutOfDateReplacesNoLaterOne(t *testing.T) {
	all := stages(t)
	replace := func(held, file *Cluster) error {
		var memory Memory
		return errors.Join(memory.Admit(held), memory.Admit(file))
	}
	for i, held := range all {
		for j, file := range all {
			undoesOneStep := j == i-1 && held.Stage() != Single
			if err := replace(held, file); (err == nil) != (j >= i || undoesOneStep) {
				t.Errorf("the file of step %d, after that of step %d: %v", j, i, err)
			}
		}
	}
	if replace(all[2], must(all[0].Add())) == nil {
		t.Error("the file of another rotation is taken")
	}
}

func TestADamagedMemoryIsNamedAndAnotherClustersIsIgnored(t *testing.T) {
	dir := t.TempDir()
	memory := must(ReadMemory(dir))
	if err := errors.Join(memory.Admit(rotated(must(New()))), memory.Store()); err != nil {
		t.Fatal(err)
	}
	memory = must(ReadMemory(dir))
	if err := memory.Admit(must(New())); err != nil {
		t.Errorf("a new cluster's first key: %v", err)
	}
	_, err := ReadMemory(must(dir, os.Truncate(filepath.Join(dir, MemoryFile), 20)))
	if err == nil || !strings.Contains(err.Error(), MemoryFile+" is damaged") {
		t.Errorf("half a file: %v", err)
	}
}

func TestAMemoryThatLacksAValueIsDamaged(t *testing.T) {
	for text, lacked := range map[string]string{
		`{}`:   "cluster",
		`null`: "cluster",
		`{"cluster":null,"oldest":1,"signer":1,"fingerprint":9}`:   "cluster",
		`{"cluster":"7","oldest":null,"signer":1,"fingerprint":9}`: "oldest",
		`{"cluster":"7","oldest":1,"fingerprint":9}`:               "signer",
		`{"cluster":"7","oldest":1,"signer":1,"fingerprint":null}`: "fingerprint",
	} {
		dir := t.TempDir()
		_, err := ReadMemory(must(dir, os.WriteFile(filepath.Join(dir, MemoryFile), []byte(text), 0o600)))
		if err == nil || !strings.Contains(err.Error(), MemoryFile+` is damaged (it has no value for "`+lacked) {
			t.Errorf("%s: %v", text, err)
		}
	}
}

func TestARefusalSaysHowToGiveUpARotation(t *testing.T) {
	all, dir := stages(t), t.TempDir()
	memory, path := must(ReadMemory(dir)), filepath.Join(dir, MemoryFile)
	if err := errors.Join(memory.Admit(all[2]), memory.Store()); err != nil {
		t.Fatal(err)
	}
	if err := memory.Admit(all[0]); err == nil || !strings.Contains(err.Error(), "delete "+path) {
		t.Errorf("the file from before the rotation: %v", err)
	}
	memory = must(ReadMemory(must(dir, os.Remove(path))))
	if err := memory.Admit(all[0]); err != nil {
		t.Errorf("once the note is deleted: %v", err)
	}
}

// curl asks for a controller by its host, where splay's own clients name the authority that they trust.
func TestCurlCanUseEachStepsCAFileAtOnce(t *testing.T) {
	if err := curlThroughRotation(t, must(New("c1.example"))); err != nil {
		t.Error(err)
	}
}

func TestCurlCanUseEachStepsCAFileWhenAnEarlierReleasesKeyIsRotated(t *testing.T) {
	c := must(New("c1.example"))
	c.ca.MaxPathLen, c.ca.MaxPathLenZero = 0, true
	c.ca = must(x509.ParseCertificate(must(x509.CreateCertificate(rand.Reader, c.ca, c.ca, c.caKey.Public(), c.caKey))))
	if err := curlThroughRotation(t, c); err != nil {
		t.Error(err)
	}
}

// curlThroughRotation returns how the last step's CA file fares with a controller that is a step behind, and checks the rest.
func curlThroughRotation(t *testing.T, before *Cluster) error {
	t.Helper()
	added := must(before.Add("c2.example"))
	used := must(added.Use())
	dropped := must(used.Drop())
	servers := map[*Cluster]*tls.Config{}
	for _, c := range []*Cluster{before, added, used, dropped} {
		servers[c] = must(c.Controller(1, "c1.example", "c2.example")).APIServer()
	}
	curl := func(operators, controllers *Cluster) error {
		dir, roots := t.TempDir(), x509.NewCertPool()
		roots.AppendCertsFromPEM(must(os.ReadFile(must(filepath.Join(dir, CAFile), operators.Save(dir)))))
		_, err := handshake(t, servers[controllers], &tls.Config{RootCAs: roots, ServerName: "c1.example"})
		return err
	}
	if err := errors.Join(curl(added, before), curl(used, added), curl(before, used), curl(used, used), curl(used, dropped), curl(dropped, dropped)); err != nil {
		t.Fatal(err)
	}
	if curl(dropped, before) == nil {
		t.Error("the last CA file vouches for the old key")
	}
	if used.NeedsDropNotice() {
		_, _ = handshake(t, servers[used], before.DropNotice())
		if err := curl(before, used); err != nil {
			t.Errorf("after a notice from a holder of the old key: %v", err)
		}
		_, _ = handshake(t, servers[used], dropped.DropNotice())
		if _, err := handshake(t, servers[used], must(Client(before.CA()))); err != nil {
			t.Errorf("a node that has yet to renew is shut out: %v", err)
		}
	}
	return curl(dropped, used)
}
