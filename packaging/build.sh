#!/usr/bin/env bash
# Builds a static archive and a Debian package for each architecture, and their checksums.
# Usage: packaging/build.sh VERSION [OUTPUT_DIRECTORY]
# ARCHITECTURES (default "amd64 arm64") and MAINTAINER (default: the committer of HEAD) are read from the environment.
set -euo pipefail
umask 022

readonly version=${1:-}
if [[ $# -gt 2 || ! $version =~ ^[0-9]+\.[0-9]+\.[0-9]+(-[0-9A-Za-z.]+)?$ ]]; then
  echo "usage: $0 VERSION [OUTPUT_DIRECTORY]; VERSION '$version' must have the form 1.2.3 or 1.2.3-rc.1" >&2
  exit 2
fi
root=$(realpath "$(dirname "$0")/..")
output_directory=$(realpath -m "${2:-$root/dist}")
cd "$root"

# A tilde sorts a prerelease before its release.
readonly debian_version=${version/-/\~}
readonly maintainer=${MAINTAINER:-$(git log -1 --format='%cn <%ce>')}
export SOURCE_DATE_EPOCH=${SOURCE_DATE_EPOCH:-$(git log -1 --format=%ct)}
export CGO_ENABLED=0
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT

# build_binary ARCHITECTURE PATH
build_binary() {
  GOOS=linux GOARCH=$1 go build -trimpath -o "$2" \
    -ldflags "-s -w -X $(go list -m)/internal/cluster/adminapi.releaseVersion=v$version" ./cmd/leasekv
}

# print_licenses prints the license of everything that is linked into the binary.
print_licenses() {
  local name directory
  while read -r name directory; do
    printf '==== %s ====\n\n' "$name"
    find "$directory" -maxdepth 1 -type f \( -iname 'LICENSE*' -o -iname 'NOTICE*' -o -iname 'COPYING*' \) -print0 | sort -z | xargs -0r cat
    echo
  done < <(
    echo "Go $(go env GOROOT)/"
    go list -deps -f '{{with .Module}}{{if not .Main}}{{.Path}} {{.Dir}}{{end}}{{end}}' ./cmd/leasekv | sort -u
  )
}

# stage_common_files DIRECTORY collects the files that do not depend on the architecture.
stage_common_files() {
  local shell
  mkdir -p "$1/completions"
  build_binary "$(go env GOHOSTARCH)" "$work_directory/leasekv"
  for shell in bash zsh fish; do
    "$work_directory/leasekv" completion "$shell" >"$1/completions/leasekv.$shell"
  done
  cp -r README.md CHANGELOG.md LICENSE docs packaging/{leasekv.service,leasekv.default,leasekv.1,prometheus} "$1"
  cp --parents examples/repair/undo_batch.py "$1"
  sed -i 's|^ExecStart=/usr/bin/|ExecStart=/usr/local/bin/|' "$1/leasekv.service"
  rm "$1"/prometheus/*_test.yml
  print_licenses >"$1/THIRD_PARTY_LICENSES"
  chmod -R u=rwX,go=rX "$1"
}

# stage_package_files SOURCE_DIRECTORY PACKAGE_DIRECTORY
stage_package_files() {
  local source=$1 package=$2 documentation=$2/usr/share/doc/leasekv
  install -D "$source/leasekv" "$package/usr/bin/leasekv"
  install -Dm644 packaging/leasekv.service "$package/lib/systemd/system/leasekv.service"
  install -Dm644 "$source/leasekv.default" "$package/etc/default/leasekv"
  install -Dm644 "$source/completions/leasekv.bash" "$package/usr/share/bash-completion/completions/leasekv"
  install -Dm644 "$source/completions/leasekv.zsh" "$package/usr/share/zsh/vendor-completions/_leasekv"
  install -Dm644 "$source/completions/leasekv.fish" "$package/usr/share/fish/vendor_completions.d/leasekv.fish"
  install -Dm644 packaging/debian/lintian-overrides "$package/usr/share/lintian/overrides/leasekv"
  install -Dm644 packaging/debian/copyright "$documentation/copyright"
  install -d "$package/etc/leasekv" "$package/usr/share/man/man1"
  cp -r "$source"/{README.md,CHANGELOG.md,THIRD_PARTY_LICENSES,docs,examples,prometheus} "$documentation"
  gzip -9n <"$source/leasekv.1" >"$package/usr/share/man/man1/leasekv.1.gz"
  printf 'leasekv (%s) unstable; urgency=medium\n\n  * Release %s.\n\n -- %s  %s\n' \
    "$debian_version" "$version" "$maintainer" "$(date -Ru -d "@$SOURCE_DATE_EPOCH")" | gzip -9n >"$documentation/changelog.gz"
}

# build_package ARCHITECTURE SOURCE_DIRECTORY PATH
build_package() {
  local package=$work_directory/package-$1 checksums installed_size
  stage_package_files "$2" "$package"
  checksums=$(cd "$package" && find lib usr -type f -print0 | sort -z | xargs -0 md5sum)
  installed_size=$(du -sk --apparent-size "$package" | cut -f1)
  install -Dt "$package/DEBIAN" packaging/debian/{postinst,prerm,postrm}
  echo "$checksums" >"$package/DEBIAN/md5sums"
  echo /etc/default/leasekv >"$package/DEBIAN/conffiles"
  printf 'Package: leasekv\nVersion: %s\nArchitecture: %s\nMaintainer: %s\nInstalled-Size: %s\n' \
    "$debian_version" "$1" "$maintainer" "$installed_size" | cat - packaging/debian/control >"$package/DEBIAN/control"
  dpkg-deb --root-owner-group -Zxz --build "$package" "$3" >/dev/null
}

stage_common_files "$work_directory/common"
mkdir -p "$output_directory"
artifacts=()
for architecture in ${ARCHITECTURES:-amd64 arm64}; do
  name=leasekv_${version}_linux_$architecture
  package_name=leasekv_${debian_version}_$architecture.deb
  cp -r "$work_directory/common" "$work_directory/$name"
  build_binary "$architecture" "$work_directory/$name/leasekv"
  tar -C "$work_directory" --sort=name --owner=0 --group=0 --numeric-owner --mtime="@$SOURCE_DATE_EPOCH" -c "$name" |
    gzip -n >"$output_directory/$name.tar.gz"
  build_package "$architecture" "$work_directory/$name" "$output_directory/$package_name"
  artifacts+=("$name.tar.gz" "$package_name")
done
cd "$output_directory"
sha256sum "${artifacts[@]}" | tee SHA256SUMS
