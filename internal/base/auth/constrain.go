package auth

import (
	"crypto/x509"
	"net"
	"regexp"
	"slices"
	"strings"
)

// ownDomain holds the names by which splay's own processes know each other.
const ownDomain = "splay.invalid"

// privateNetworks are those that no public website is on.
var privateNetworks = []string{"127.0.0.0/8", "10.0.0.0/8", "172.16.0.0/12", "192.168.0.0/16", "100.64.0.0/10", "::1/128", "fc00::/7"}

var hostName = regexp.MustCompile(`^[\w-]+(\.[\w-]+)*$`)

// constrain limits an authority to TLS, and to splay's own names, private addresses and hosts.
// A browser that trusts it then trusts its key's holders for nothing else.
func constrain(ca *x509.Certificate, hosts []string) {
	ca.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}
	ca.PermittedDNSDomainsCritical, ca.PermittedDNSDomains = true, []string{ownDomain, "localhost"}
	for _, text := range privateNetworks {
		_, network, _ := net.ParseCIDR(text)
		ca.PermittedIPRanges = append(ca.PermittedIPRanges, network)
	}
	for _, host := range slices.Compact(slices.Sorted(slices.Values(hosts))) {
		switch ip := net.ParseIP(host); {
		case ip != nil:
			if short := ip.To4(); short != nil {
				ip = short
			}
			ca.PermittedIPRanges = append(ca.PermittedIPRanges, &net.IPNet{IP: ip, Mask: net.CIDRMask(8*len(ip), 8*len(ip))})
		case hostName.MatchString(host):
			ca.PermittedDNSDomains = append(ca.PermittedDNSDomains, host)
			// A name permits all beneath it, and a host may be called "dev" or "app".
			if !strings.Contains(host, ".") && !strings.HasSuffix(ownDomain, "."+strings.ToLower(host)) {
				ca.ExcludedDNSDomains = append(ca.ExcludedDNSDomains, "."+host)
			}
		}
	}
}

// permittedHosts returns the hosts that [constrain] was given.
func permittedHosts(ca *x509.Certificate) []string {
	hosts := slices.DeleteFunc(slices.Clone(ca.PermittedDNSDomains), func(name string) bool { return name == ownDomain || name == "localhost" })
	for _, network := range ca.PermittedIPRanges {
		if !slices.Contains(privateNetworks, network.String()) {
			hosts = append(hosts, network.IP.String())
		}
	}
	return hosts
}

// vouchesFor reports whether the authority's constraints allow a host. One that they do not would void a whole certificate.
func (c *Cluster) vouchesFor(host string, roots trust) bool {
	der, err := c.issue("trial", c.caKey.Public(), []string{host}, x509.ExtKeyUsageServerAuth)
	if err != nil {
		return false
	}
	trial, err := x509.ParseCertificate(der)
	if err == nil {
		_, err = trial.Verify(x509.VerifyOptions{Roots: roots.roots, CurrentTime: roots.asOf})
	}
	return err == nil
}
