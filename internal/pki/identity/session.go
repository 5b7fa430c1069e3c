package identity

import (
	"crypto/rand"
	"fmt"
	"strings"
	"time"

	"github.com/quorvet/quorvet/internal/model/principal"
)

// sessionToken is laid out as expiringToken. But aggregators cannot sign, so its proof is random, and the log holds its digest.
const sessionToken = "qvs1"

// NewSession returns the token of a person who has signed on. It opens nothing until its SessionKey is committed.
func NewSession(who principal.Identity, expires time.Time) string {
	return fmt.Sprintf("%s.%s.%s.%d.%s", sessionToken, who.Role, tokenEncoding.EncodeToString([]byte(who.Name)), expires.Unix(), rand.Text())
}

// IsSession reports whether a token says that it came from NewSession.
func IsSession(token string) bool { return strings.HasPrefix(token, sessionToken+".") }
