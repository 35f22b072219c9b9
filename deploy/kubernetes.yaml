# docs/deploying.md has the steps, and makes the secret that this needs.
apiVersion: v1
kind: Service
metadata:
  name: hopstep
spec:
  clusterIP: None
  # Nodes must find each other before any is ready.
  publishNotReadyAddresses: true
  selector: { app: hopstep }
  ports:
    - { name: node, port: 7411 }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: hopstep
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app: hopstep }
---
# The witness. Name a storage class that outlasts any zone, and leave it out of snapshots of the nodes' volumes.
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: hopstep-witness
spec:
  accessModes: [ReadWriteMany]
  storageClassName: regional-files
  resources:
    requests: { storage: 1Gi }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: hopstep
spec:
  serviceName: hopstep
  replicas: 5
  # No pod gets ready alone: not at the founding, and not after all have stopped.
  podManagementPolicy: Parallel
  selector:
    matchLabels: { app: hopstep }
  template:
    metadata:
      labels: { app: hopstep }
    spec:
      # Longer than the node's --drain-for.
      terminationGracePeriodSeconds: 75
      # Tasks could read it.
      automountServiceAccountToken: false
      # The pod's first process then reaps orphans.
      shareProcessNamespace: true
      securityContext:
        runAsNonRoot: true
        fsGroup: 7411
        fsGroupChangePolicy: OnRootMismatch
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: { app: hopstep }
      containers:
        - name: node
          image: hopstep
          command: [sh, -ec]
          args:
            - |
              # A secret's files are open to the group, and a node refuses such a credential.
              install -m 600 /etc/hopstep/node.pem /run/hopstep/node.pem
              # It founds a cluster only once every listed node has said that it knows of none.
              if [ "$POD" = hopstep-0 ]; then set -- --found; fi
              exec hopstep node "$@" --name "$POD" --workers "$CORES" \
                --cluster /etc/hopstep/cluster.json --credential /run/hopstep/node.pem \
                --data-dir /var/lib/hopstep/node --metrics 0.0.0.0:9411 \
                --listen 0.0.0.0:7411 --advertise "$POD.hopstep.$NAMESPACE.svc:7411"
          env:
            - name: POD
              valueFrom: { fieldRef: { fieldPath: metadata.name } }
            - name: NAMESPACE
              valueFrom: { fieldRef: { fieldPath: metadata.namespace } }
            - name: CORES
              valueFrom: { resourceFieldRef: { resource: requests.cpu } }
          resources:
            requests: { cpu: "2", memory: 4Gi }
            limits: { memory: 4Gi }
          ports:
            - { name: node, containerPort: 7411 }
            - { name: metrics, containerPort: 9411 }
          readinessProbe:
            httpGet: { path: /readyz, port: metrics }
            periodSeconds: 2
          # A large store takes time to open.
          startupProbe:
            httpGet: { path: /healthz, port: metrics }
            periodSeconds: 2
            failureThreshold: 300
          livenessProbe:
            httpGet: { path: /healthz, port: metrics }
            timeoutSeconds: 5
            failureThreshold: 6
          volumeMounts:
            - { name: data, mountPath: /var/lib/hopstep }
            - { name: secret, mountPath: /etc/hopstep, readOnly: true }
            - { name: private, mountPath: /run/hopstep }
            - { name: witness, mountPath: /mnt/witness }
      volumes:
        - name: secret
          secret: { secretName: hopstep, defaultMode: 0440 }
        - name: private
          emptyDir: { medium: Memory }
        - name: witness
          persistentVolumeClaim: { claimName: hopstep-witness }
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 40Gi }
