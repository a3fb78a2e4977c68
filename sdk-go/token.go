package fenceq

import (
	"errors"
	"log/slog"
	"os"
	"regexp"
	"strings"
	"sync"
	"time"
)

const tokenRefreshInterval = time.Second

var tokenPattern = regexp.MustCompile(`^[!-~]+$`)

// tokenSource holds the bearer token, and follows the changes of its file.
type tokenSource struct {
	file string

	mutex    sync.Mutex
	token    string
	readTime time.Time
}

func newTokenSource(token, file string) (*tokenSource, error) {
	source := &tokenSource{file: file}
	switch {
	case token != "" && file != "":
		return nil, errors.New("fenceq: Token and TokenFile exclude each other")
	case token != "":
		return source, source.setToken(token)
	case file != "":
		return source, source.readFile()
	}
	return source, nil
}

func (s *tokenSource) getToken(logger *slog.Logger) string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.file != "" && time.Since(s.readTime) >= tokenRefreshInterval {
		if err := s.readFile(); err != nil {
			logger.Warn("Keeping the previous token", "error", err)
		}
	}
	return s.token
}

func (s *tokenSource) readFile() error {
	s.readTime = time.Now()
	content, err := os.ReadFile(s.file)
	if err != nil {
		return err
	}
	return s.setToken(strings.TrimPrefix(string(content), "\ufeff")) // A byte order mark
}

func (s *tokenSource) setToken(token string) error {
	if token = strings.TrimSpace(token); !tokenPattern.MatchString(token) {
		return errors.New("fenceq: the token must be one word of printable ASCII characters")
	}
	s.token = token
	return nil
}
