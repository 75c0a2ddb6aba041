package agentd

import (
	"testing"
	"time"

	"splay/internal/base/mono"
	"splay/internal/daemon/datagram"
)

func TestAnAgentTakesItsNodeBackOnlyWhenNoServerHearsItsRival(t *testing.T) {
	var r rival
	heard, unheard := &datagram.ReplyBody{Rival: 7}, &datagram.ReplyBody{Rival: 7, RivalGone: true}
	now := mono.Time(time.Hour)
	for range 60 {
		if now = now.Add(time.Second); r.gone(now, unheard) || r.gone(now, heard) {
			t.Fatal("it did while the primary hears the rival")
		}
	}
	if now = now.Add(rivalPatience); r.gone(now, new(datagram.ReplyBody)) || !r.gone(now, unheard) || r.boot != 7 {
		t.Errorf("after the rival has gone: %+v", r)
	}
}
