# Five machines of a secured cluster with 64 shards. docs/kubernetes.md creates the ConfigMap and the Secrets.
apiVersion: v1
kind: Service
metadata:
  name: leasekv
spec:
  # Clients and peers connect to each pod by name, on the ports 7000 to 8280.
  clusterIP: None
  # No pod is ready before init, and one shard without a leader makes every pod unready.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: leasekv}
  ports:
    - {name: monitor, port: 7960}
    - {name: gateway, port: 8280}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: leasekv
spec:
  maxUnavailable: 1
  # An unready pod still votes in most of its shards.
  unhealthyPodEvictionPolicy: IfHealthyBudget
  selector:
    matchLabels: {app.kubernetes.io/name: leasekv}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: leasekv
spec:
  serviceName: leasekv
  replicas: 5
  # A pod becomes ready only once a majority runs.
  podManagementPolicy: Parallel
  # An update continues once DNS caches have dropped the previous address of a pod.
  minReadySeconds: 40
  persistentVolumeClaimRetentionPolicy: {whenDeleted: Retain, whenScaled: Retain}
  selector:
    matchLabels: {app.kubernetes.io/name: leasekv}
  template:
    metadata:
      labels: {app.kubernetes.io/name: leasekv}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      # Leaders hand over on SIGTERM. The supervisor allows 5 s for its nodes, and then 5 s for its gateway.
      terminationGracePeriodSeconds: 30
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: leasekv}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app.kubernetes.io/name: leasekv}
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        # The default changes every file at each mount. After a crash, nodes take that for a restored copy.
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: leasekv
          image: leasekv:0.6.0
          # With --join, a pod that the cluster file does not list waits for leasekv member.
          args:
            - machine
            - --config=/etc/leasekv/cluster.toml
            - --name=$(POD_NAME)
            - --data-dir=/var/lib/leasekv
            - --identity-dir=/var/lib/leasekv-identity
            - --join
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
          ports:
            - {name: monitor, containerPort: 7960}
            - {name: gateway, containerPort: 8280}
          startupProbe:
            httpGet: {scheme: HTTPS, port: monitor, path: /livez}
            periodSeconds: 10
            timeoutSeconds: 5
            failureThreshold: 360
          livenessProbe:
            httpGet: {scheme: HTTPS, port: monitor, path: /livez}
            periodSeconds: 10
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {scheme: HTTPS, port: monitor, path: /readyz}
            periodSeconds: 10
            timeoutSeconds: 5
          resources:
            # A CPU limit would pause all nodes of the pod at once.
            requests: {cpu: "4", memory: 16Gi}
            limits: {memory: 16Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          # /dev/shm is the pod's own, which outlasts a restart of the container. fsGroup would make
          # an emptyDir group-writable, and nodes then ignore their tokens in it.
          volumeMounts:
            - {name: data, mountPath: /var/lib/leasekv}
            - {name: identity, mountPath: /var/lib/leasekv-identity}
            - {name: config, mountPath: /etc/leasekv, readOnly: true}
            # With subPath, renewed certificates would not arrive.
            - {name: security, mountPath: /etc/leasekv/security, readOnly: true}
      volumes:
        - name: config
          configMap: {name: leasekv}
        - name: security
          secret: {secretName: leasekv-machines, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        # The storage class must give a block device with ext4 or XFS.
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
    # The identity file must not be restored or lost together with the data.
    - metadata:
        name: identity
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 1Gi}
