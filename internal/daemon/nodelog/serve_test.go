package nodelog

import (
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"splay/internal/base/site"
)

// slowReader takes its answer only once release is closed.
type slowReader struct {
	*httptest.ResponseRecorder
	release <-chan struct{}
}

func (r slowReader) Write(data []byte) (int, error) {
	if r.Code == http.StatusOK {
		<-r.release
	}
	return len(data), nil
}

func TestACrowdOfReadersTakesBoundedMemoryAndTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var reads, refused atomic.Int32
		data := make([]byte, MaxPiece)
		handler := Handler(func(site.JobID, uint32, int64, int) (Piece, error) {
			reads.Add(1)
			return Piece{Data: data}, nil
		})
		const extra = 50
		release := make(chan struct{})
		var readers sync.WaitGroup
		for range maxWaiting + maxSending + extra {
			readers.Go(func() {
				w := slowReader{httptest.NewRecorder(), release}
				if handler.ServeHTTP(w, httptest.NewRequest(http.MethodGet, path+"?job=1&attempt=1&offset=0", nil)); w.Code == http.StatusTooManyRequests {
					refused.Add(1)
				}
			})
		}
		time.Sleep(time.Second)
		if reads.Load() != maxSending || refused.Load() != extra {
			t.Errorf("with no reader taking its answer, %d pieces were read and %d readers refused", reads.Load(), refused.Load())
		}
		close(release)
		began := time.Now()
		readers.Wait()
		if took := time.Since(began); reads.Load() != maxWaiting+maxSending || took < 990*time.Millisecond || took > time.Second {
			t.Errorf("%d pieces were read in all, and those that waited took %v", reads.Load(), took)
		}
		time.Sleep(time.Second) // for the last pause
	})
}
