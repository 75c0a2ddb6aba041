package agentd

import "testing"

// Its next start would be handed the credential that the trade had ended.
func TestAGuestDoesNotTradeItsCredential(t *testing.T) {
	guest, err := NewGuest(GuestConfig{Dir: t.TempDir()}, &Supplied{})
	if err != nil {
		t.Fatal(err)
	}
	if (&reporter{machine: guest.machine}).lacksEra() {
		t.Error("it would take a credential with an era")
	}
}
