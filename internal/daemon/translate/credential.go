package translate

import (
	pb "splay/api/splayv1"
	"splay/internal/base/auth"
	"splay/internal/base/site"
)

// Credential returns what a node is to keep of its enrolment.
func Credential(enrolled *pb.EnrolResponse) auth.NodeCredential {
	return auth.NodeCredential{
		Node:        site.NodeID(enrolled.GetNode()),
		Token:       enrolled.GetToken(),
		Key:         enrolled.GetDatagramKey(),
		Certificate: enrolled.GetCertificate(),
		CA:          enrolled.GetCa(),
	}
}
