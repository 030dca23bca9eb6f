# Sourced by ./test: installs the Debian packages whose programs the tests need and cannot find.

# Each package, and one program of it: a command, or a pattern for its path.
test_packages=(
  chromium:chromium  # a real browser for the console
  chromium-driver:chromedriver
  curl:curl
  iproute2:ss
  logrotate:/usr/sbin/logrotate
  maven:mvn
  nfdump:nfdump  # the reference for NetFlow totals
  nftables:nft   # cuts the network between peers
  npm:npm        # for node-postgres, and the checkers of scripts
  openssl:openssl
  'postgresql:/usr/lib/postgresql/*/bin/initdb'  # the reference for SQL's meaning, and psql
  procps:ps
  prometheus:promtool  # scrapes a peer, and checks the alert rules
  python3:python3  # for checks/
  'python3-psycopg:/usr/lib/python3/dist-packages/psycopg/__init__.py'  # a real PostgreSQL client
  'rsyslog-gnutls:/usr/lib/*/rsyslog/lmnsd_gtls.so'  # a real sender of syslog over TLS
  shellcheck:shellcheck
  softflowd:softflowd  # a real NetFlow exporter
  strace:strace        # shows what a thread touches, and stalls a disk
  tmux:tmux            # a real terminal for the shell
)

# Fails, and prints the command that would do it, where packages are missing and cannot be installed.
install_test_packages() {
  local entry missing=() sudo=()
  for entry in "${test_packages[@]}"; do
    command -v "${entry#*:}" >/dev/null || compgen -G "${entry#*:}" | grep -q '^/' || missing+=("${entry%%:*}")
  done
  [ ${#missing[@]} -gt 0 ] || return 0

  [ "$(id -u)" = 0 ] || sudo=(sudo -n)
  if command -v apt-get >/dev/null && "${sudo[@]}" env true 2>/dev/null; then
    echo "Installing what the tests need: ${missing[*]}" >&2
    # One unreachable package source fails the update, and may not matter.
    "${sudo[@]}" apt-get update -qq || true
    "${sudo[@]}" env DEBIAN_FRONTEND=noninteractive \
      apt-get install -y -qq --no-install-recommends "${missing[@]}" && return 0
  fi
  echo "Some tests need programs that are missing here. On Debian, this installs them:" >&2
  echo "  sudo apt-get update && sudo apt-get install --no-install-recommends ${missing[*]}" >&2
  return 1
}

# Debian's SQLAlchemy is too old to know psycopg 3, so these come from conda-forge.
install_python_clients() {
  local folder=$HOME/.cache/muster/python-clients clients=(asyncpg pandas psycopg psycopg2 'sqlalchemy>=2.1')
  [ ! -x "$folder/bin/python" ] || return 0
  command -v micromamba >/dev/null && micromamba create -y -p "$folder" -c conda-forge "${clients[@]}" >/dev/null && return 0
  echo "One test needs Python with ${clients[*]}. Install micromamba, or make a virtual environment with them in $folder" >&2
  return 1
}
