# A pod in which to run an operator's commands. It holds the admin's secret, so delete it afterwards.
apiVersion: v1
kind: Pod
metadata:
  name: leasekv-admin
spec:
  automountServiceAccountToken: false
  enableServiceLinks: false
  terminationGracePeriodSeconds: 1
  securityContext:
    runAsNonRoot: true
    runAsUser: 65532
    runAsGroup: 65532
    fsGroup: 65532
    seccompProfile: {type: RuntimeDefault}
  containers:
    - name: admin
      image: leasekv:0.6.0
      workingDir: /home/admin
      # Commands update the cluster file and write secrets, so they need writable copies.
      command: [sh, -c, install -m 600 /etc/leasekv/cluster.toml . && install -D -m 600 -t security /etc/leasekv/security/* && exec sleep infinity]
      securityContext:
        allowPrivilegeEscalation: false
        readOnlyRootFilesystem: true
        capabilities: {drop: [ALL]}
      volumeMounts:
        - {name: config, mountPath: /etc/leasekv, readOnly: true}
        - {name: home, mountPath: /home/admin}
        - {name: security, mountPath: /etc/leasekv/security, readOnly: true}
  volumes:
    - name: config
      configMap: {name: leasekv}
    - name: home
      emptyDir: {}
    - name: security
      secret: {secretName: leasekv-admin, defaultMode: 0440}
