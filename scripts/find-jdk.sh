# Sourced by the other scripts: exports JAVA_HOME as a JDK 25, or else a later one, or exits.
# Later ones come last, because they are to withdraw sun.misc.Unsafe, which protobuf needs.
# It reads each candidate's `release` file, which is quicker than starting it.
find_jdk() {
  local on_path candidate version later=""
  on_path=$(readlink -f "$(command -v java)" 2>/dev/null || true)
  for candidate in "${JAVA_HOME:-}" "${on_path%/bin/java}" /usr/lib/jvm/* /usr/java/* /opt/java/* /opt/*jdk* \
    "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/* /Library/Java/JavaVirtualMachines/*/Contents/Home; do
    [ -x "$candidate/bin/java" ] && [ -r "$candidate/release" ] || continue
    version=$(sed -n 's/^JAVA_VERSION="\([0-9]*\).*/\1/p' "$candidate/release")
    if [ "${version:-0}" -eq 25 ]; then
      export JAVA_HOME=$candidate
      return
    elif [ "${version:-0}" -gt 25 ]; then
      later=${later:-$candidate}
    fi
  done
  if [ -n "$later" ]; then
    export JAVA_HOME=$later
    return
  fi
  echo "Muster needs JDK 25 or later and found none: install one, or point JAVA_HOME at it." >&2
  exit 1
}
find_jdk
