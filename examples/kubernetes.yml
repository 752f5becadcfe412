# Runs one experiment on 16 workers and a spare, with a standby.
# docs/clusters.md says how to make its secret and its images.
apiVersion: v1
kind: Service
metadata: {name: slowlight}
spec: {selector: {app: slowlight-head}, ports: [{port: 7000}]}
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata: {name: slowlight-results}
spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 20Gi}}}
---
apiVersion: batch/v1
kind: Job
metadata: {name: slowlight-head}
spec:
  template:
    metadata: {labels: {app: slowlight-head}}
    spec:
      restartPolicy: OnFailure
      containers:
        - name: head
          image: my-experiment
          command:
            - sh
            - -c
            - >-
              exec slowlight run /experiment/experiment.yaml -o /results/out --or-resume
              --listen 0.0.0.0:7000 --workers 16
          envFrom: [{secretRef: {name: slowlight}}]
          volumeMounts: [{name: results, mountPath: /results}]
      volumes: [{name: results, persistentVolumeClaim: {claimName: slowlight-results}}]
---
apiVersion: batch/v1
kind: Job
metadata: {name: slowlight-workers}
spec:
  parallelism: 17
  # Every worker restarts when the head is evicted. The default, 6 restarts among them all, would then
  # delete the pods, and the checkpoints with them.
  backoffLimit: 200
  template:
    metadata: {labels: {app: slowlight-worker}}
    spec:
      restartPolicy: OnFailure
      # An evicted worker exits as soon as it has handed on its work. The default would kill it after 30 s.
      terminationGracePeriodSeconds: 600
      # Workers on one node would compete for its cores, and fail together.
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: {matchLabels: {app: slowlight-worker}}
      containers:
        - name: worker
          image: slowlight
          # Once any pod has succeeded, a job replaces none. So one whose node shuts down must fail.
          command: [slowlight, worker, --join, "slowlight:7000", --or-join, "slowlight-standby:7001",
                    --state, /state, --fail-after-notice]
          envFrom: [{secretRef: {name: slowlight}}]
          resources: {limits: {cpu: 8, memory: 16Gi}}
          volumeMounts: [{name: state, mountPath: /state}]
      volumes: [{name: state, emptyDir: {}}]
---
apiVersion: v1
kind: Service
metadata: {name: slowlight-standby}
spec: {selector: {app: slowlight-standby}, ports: [{port: 7001}]}
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata: {name: slowlight-standby}
spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 20Gi}}}
---
apiVersion: batch/v1
kind: Job
metadata: {name: slowlight-standby}
spec:
  template:
    metadata: {labels: {app: slowlight-standby}}
    spec:
      restartPolicy: OnFailure
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector: {matchLabels: {app: slowlight-head}}
      containers:
        - name: standby
          image: my-experiment
          # Once it has won the vote it is the coordinator, and resumes as the head would.
          command:
            - sh
            - -c
            - >-
              grep -qs 'won the workers' /results/out/events.log &&
              exec slowlight resume /results/out --listen 0.0.0.0:7001 --workers 16;
              exec slowlight standby --join slowlight:7000 --listen 0.0.0.0:7001
              --advertise slowlight-standby -o /results/out
          envFrom: [{secretRef: {name: slowlight}}]
          volumeMounts: [{name: results, mountPath: /results}]
      volumes: [{name: results, persistentVolumeClaim: {claimName: slowlight-standby}}]
