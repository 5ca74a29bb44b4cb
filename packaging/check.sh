#!/usr/bin/env bash
# Builds this architecture's release files and checks them and the alert rules. It installs nothing.
set -euo pipefail
cd "$(dirname "$0")/.."
readonly version=0.0.0-check
architecture=$(go env GOHOSTARCH)
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
readonly root=$work_directory/root

set -x
ARCHITECTURES=$architecture packaging/build.sh "$version" "$work_directory"
promtool check config packaging/prometheus/prometheus.yml --syntax-only
promtool check rules packaging/prometheus/alerts.yml
promtool test rules packaging/prometheus/alerts_test.yml

cd "$work_directory"
sha256sum --check SHA256SUMS
tar -xf ./*.tar.gz
dpkg-deb --extract ./*.deb "$root"
cmp "leasekv_${version}_linux_$architecture/leasekv" "$root/usr/bin/leasekv"
[[ $("$root/usr/bin/leasekv" version) == "leasekv v$version go"*" linux/$architecture" ]]
grep '^ExecStart=/usr/local/bin/leasekv ' "leasekv_${version}_linux_$architecture/leasekv.service"
go version -m "$root/usr/bin/leasekv" | grep CGO_ENABLED=0
[[ $("$root/usr/bin/leasekv" __complete status --wa) == --watch* ]]
bash -n "$root/usr/share/bash-completion/completions/leasekv"

# systemd-analyze exits with status 0 after warnings, so any output is a failure.
sed "s|=/usr/bin/leasekv|=$root/usr/bin/leasekv|" "$root/lib/systemd/system/leasekv.service" >leasekv.service
unit_warnings=$(systemd-analyze verify --man=no ./leasekv.service 2>&1)
[[ -z $unit_warnings ]]
