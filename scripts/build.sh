# Sourced by ./muster: sets MUSTER_BUILD to a build of the present sources, made first if need be.
#
# A build is a folder named after a hash of the sources, and never changes once it has that name.
# So a rebuild cannot pull a jar from under a running peer, and a copied tree is still up to date.
builds=$root/target/builds

hash_sources() (
  cd "$root"
  hash=$(command -v sha256sum || command -v shasum)
  find pom.xml muster-*/pom.xml muster-*/src/main docs -type f \( ! -path 'docs/*' -o -name cookbook.md \) -print0 | LC_ALL=C sort -z | xargs -0 "$hash" | "$hash" | cut -c1-12
)

# Keeps the three newest builds, and any that a process is running.
prune_builds() {
  local running old
  running=$(ps -eww -o args 2>/dev/null) || return 0
  ls -dt "$builds"/[0-9a-f]* | tail -n +4 | while read -r old; do
    [[ $running == *"$old"* ]] || rm -rf "$old"
  done
}

build() {
  local work=$root/target/quick
  command -v mvn >/dev/null || { echo "Muster must be built first, and that needs Maven: install it, so that mvn is on the PATH." >&2; exit 1; }
  echo "Building Muster ..." >&2
  # All of it: code generated for a message that has since gone would not compile.
  rm -rf "$work"
  (cd "$root" && mvn -q -B -T 1C -Dquick -Dmaven.test.skip -Dbuild.folder="$work" package) >"$builds/log" 2>&1 </dev/null \
    || { cat "$builds/log" >&2; echo "The build failed." >&2; exit 1; }
  mv "$work/program" "$MUSTER_BUILD"
  "$root/scripts/record-commands" "$MUSTER_BUILD" "$JAVA_HOME/bin/java"
  prune_builds
}

MUSTER_BUILD=$builds/$(hash_sources)
if [ ! -d "$MUSTER_BUILD" ]; then
  mkdir -p "$builds"
  (
    if command -v flock >/dev/null; then flock 9; fi
    [ -d "$MUSTER_BUILD" ] || build
  ) 9>"$builds/lock"
fi
