package agentd

import (
	pb "splay/api/splayv1"
	"splay/internal/base/site"
	"splay/internal/daemon/runner"
)

// noticeOf returns how a job asks to be warned of its stops.
func noticeOf(spec *pb.JobSpec) runner.Notice {
	signal, _ := site.ParseSignal(spec.GetSignal()) // a job that names none has none
	return runner.Notice{Signal: signal, Span: pb.Duration(spec.GetNoticeS()), RequeueAtLimit: spec.GetOnLimit() == pb.OnLimit_ON_LIMIT_REQUEUE}
}
