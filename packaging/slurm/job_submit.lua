-- Gives each job one "splay" licence for each accelerator that it asks for, so that
-- `splay slurm-hold` can hold it until there is power. See docs/tasks/slurm.md.
-- If you have a job_submit.lua already, copy the functions and call add_splay_licences from yours.

local LICENCE = "splay"

-- given returns a number of the request, or nil if the user left it out.
local function given(count)
	if count and count > 0 and count ~= slurm.NO_VAL and count ~= slurm.NO_VAL16 then
		return count
	end
end

-- gpus adds up a list such as "gres:gpu:a100:4,gres/gpu=2,gres:nic:1".
local function gpus(list)
	local sum = 0
	for item in (list or ""):gmatch("[^,]+") do
		local rest = item:gsub("^gres[:/]", ""):match("^gpu(.*)")
		if rest == "" or rest and rest:match("^[:=]") then
			sum = sum + (tonumber(rest:match("[:=](%d+)$")) or 1)
		end
	end
	return sum
end

-- Where Slurm has a choice, as with -N2-4, this counts the least. splay counts the rest once the job runs.
local function add_splay_licences(job)
	local per_node, tasks = given(job.ntasks_per_node), given(job.num_tasks)
	local nodes = given(job.min_nodes) or tasks and per_node and math.ceil(tasks / per_node) or 1
	tasks = tasks or nodes * (per_node or 1)
	local count = math.max(gpus(job.tres_per_job), nodes * gpus(job.tres_per_node), tasks * gpus(job.tres_per_task),
		nodes * (given(job.sockets_per_node) or 1) * gpus(job.tres_per_socket))
	-- Slurm refuses a list that has both "," and "|", so a job that asks for one licence or another is not held.
	if count == 0 or (job.licenses or ""):find("|", 1, true) then
		return
	end
	local licences = { string.format("%s:%d", LICENCE, count) }
	for item in (job.licenses or ""):gmatch("[^,;]+") do
		if item:match("^[^:*]*") ~= LICENCE then
			table.insert(licences, item)
		end
	end
	job.licenses = table.concat(licences, ",")
end

function slurm_job_submit(job)
	add_splay_licences(job)
	return slurm.SUCCESS
end

function slurm_job_modify()
	return slurm.SUCCESS
end
